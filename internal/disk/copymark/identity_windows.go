package copymark

import (
	"fmt"
	"os"

	"golang.org/x/sys/windows"
)

// identify names a file by its id, in which NTFS counts each reuse, by its time of birth, which a backup can restore,
// and by its volume.
func identify(file *os.File) (string, error) {
	var info windows.ByHandleFileInformation
	err := windows.GetFileInformationByHandle(windows.Handle(file.Fd()), &info)
	id := uint64(info.FileIndexHigh)<<32 | uint64(info.FileIndexLow)
	return fmt.Sprint(id, " ", info.CreationTime.Nanoseconds(), " ", info.VolumeSerialNumber), err
}
