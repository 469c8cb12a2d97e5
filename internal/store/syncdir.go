package store

// SyncDir makes the names in a folder outlast a loss of power.
func SyncDir(path string) error { return syncDir(path) }
