package simdisk

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePage = 2 << 20

// inHugePages returns room for n items. Faulting gigabytes in by small pages would be most of a run's loading.
func inHugePages[T any](n int) []T {
	room := make([]T, n)
	if size := uintptr(n) * unsafe.Sizeof(room[0]); size >= 2*hugePage {
		start := unsafe.Pointer(&room[0])
		_ = unix.Madvise(unsafe.Slice((*byte)(start), size)[-uintptr(start)%hugePage:], unix.MADV_HUGEPAGE) // small pages will do
	}
	return room[:0]
}
