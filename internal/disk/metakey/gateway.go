package metakey

// ProfilesForgotten is there once a gateway has erased profiles that it had shown.
const ProfilesForgotten = "profiles-forgotten"
