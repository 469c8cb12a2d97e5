package posting

// SameNames reports whether two versions of a profile are found under the same names. If they are
// not, the later one must also go to the shards of the earlier, to displace it there.
func (r *Record) SameNames(other *Record) bool {
	return r.Name == other.Name && r.DisplayName == other.DisplayName && r.UsernameOnly == other.UsernameOnly
}
