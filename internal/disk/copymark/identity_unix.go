//go:build unix && !linux

package copymark

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// identify names a file by its inode, which APFS never reuses, and its time of birth, which a backup can restore.
func identify(file *os.File) (string, error) {
	var stat unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &stat); err != nil {
		return "", err
	}
	born, err := bornAt(file.Name())
	return fmt.Sprint(stat.Ino, " ", born, " "), err
}
