package copymark

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// getGeneration is FS_IOC_GETVERSION, which differs from FS_IOC_GETFLAGS only in its letter.
const getGeneration = unix.FS_IOC_GETFLAGS + ('v'-'f')<<8

// blockDevices lists the drives by device number.
var blockDevices = "/sys/dev/block"

// identify names a file by its inode and that inode's generation, which is new at each reuse, and by its drive.
// It does not ask for the time of birth: that takes statx, for which Android kills the process.
func identify(file *os.File) (string, error) {
	var stat unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &stat); err != nil {
		return "", err
	}
	return fmt.Sprint(stat.Ino, " ", generation(int(file.Fd()), &stat), " ", serialOf(stat.Dev)), nil
}

// generation falls back on the time of change, which no copy keeps either, but which a chown moves.
func generation(fd int, stat *unix.Stat_t) int64 {
	if generation, err := unix.IoctlGetInt(fd, getGeneration); err == nil && generation != 0 {
		return int64(generation)
	}
	return stat.Ctim.Nano()
}

// serialOf returns the serial number of the drive that a disk or partition is on, if the system shows one.
// A snapshot that is restored to a new volume keeps all that its file system holds, but not that.
func serialOf(device uint64) string {
	for _, name := range []string{"serial", "device/serial", "../serial", "../device/serial"} {
		// The device is a link, so the path must not be cleaned.
		serial, err := os.ReadFile(fmt.Sprintf("%s/%d:%d/%s", blockDevices, unix.Major(device), unix.Minor(device), name))
		if err == nil {
			return strings.TrimSpace(string(serial))
		}
	}
	return ""
}
