package copymark

import (
	"fmt"
	"path/filepath"

	"github.com/djherbis/times"
)

// describeByBirth is how releases up to 4df89760 described a mark. It is asked only of a folder that one of those
// has marked, and so only on a system that allows the call.
func describeByBirth(dir, name string) (string, error) {
	born, err := bornAt(filepath.Join(dir, name))
	return fmt.Sprint(name, " ", born), err
}

// bornAt returns a file's time of birth in Unix nanoseconds, or the nearest that its file system keeps.
func bornAt(path string) (int64, error) {
	file, err := times.Stat(path)
	switch {
	case err != nil:
		return 0, err
	case file.HasBirthTime():
		return file.BirthTime().UnixNano(), nil
	case file.HasChangeTime():
		return file.ChangeTime().UnixNano(), nil
	default:
		return file.ModTime().UnixNano(), nil
	}
}
