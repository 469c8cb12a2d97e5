package copymark

import (
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

const (
	storeFile = "store.db"
	// hasBlock is the sign of an empty file that has a block all the same.
	hasBlock = "block"
	// QEMU keeps the 16 bytes of a machine's generation at this place in machineGeneration.
	generationAt, generationBytes = 40, 16
)

// machineGeneration changes when the host puts a virtual machine back to a snapshot. Only root may read it.
var machineGeneration = "/sys/firmware/qemu_fw_cfg/by_name/etc/vmgenid_guid/raw"

// prime gives a new mark a block past its end, and returns its folder's signs. Writing a backup's mark over it frees
// the block. Its time of change would show that too, but a chown moves that as well.
func prime(mark *os.File) signs {
	var system unix.Statfs_t
	fd := int(mark.Fd())
	// Others may free such a block by themselves.
	keeps := unix.Fstatfs(fd, &system) == nil &&
		(system.Type == unix.EXT4_SUPER_MAGIC || system.Type == unix.XFS_SUPER_MAGIC)
	primed := keeps && unix.Fallocate(fd, unix.FALLOC_FL_KEEP_SIZE, 0, 1) == nil
	found := signsOf(filepath.Split(mark.Name()))
	if !primed {
		delete(found, hasBlock)
	}
	return found
}

func signsOf(dir, name string) signs {
	found := signs{}
	var stat unix.Stat_t
	if unix.Stat(filepath.Join(dir, name), &stat) == nil {
		found[hasBlock] = fmt.Sprint(stat.Blocks > 0)
	}
	// rsync passes over the mark, and puts a new file in the store's place. On Android, opening that would end its lock.
	if unix.Stat(filepath.Join(dir, storeFile), &stat) == nil {
		found["store"] = fmt.Sprint(stat.Ino)
	}
	if page, _ := os.ReadFile(machineGeneration); len(page) >= generationAt+generationBytes { // it is mostly not there
		found["machine"] = hex.EncodeToString(page[generationAt:][:generationBytes])
	}
	return found
}
