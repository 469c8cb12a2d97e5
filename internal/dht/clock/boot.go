package clock

import "time"

// uptime is a reading that no setting of the wall clock moves, and that can be compared across restarts of the program.
type uptime struct {
	_ struct{} `cbor:",toarray"`
	// Boot names the system's run. It is empty where that cannot be told.
	Boot  string
	Since time.Duration
}

// after returns the time since an earlier reading, if the system has run all along.
func (u uptime) after(earlier uptime) (time.Duration, bool) {
	return u.Since - earlier.Since, u.Boot != "" && u.Boot == earlier.Boot && u.Since >= earlier.Since
}
