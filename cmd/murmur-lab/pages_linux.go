package main

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// useHugePages asks for them for the first so many bytes of the heap. Many peers in one process take turns
// on the same cores, so with small pages nearly every access misses the TLB as well as the cache.
//
// Go has no setting for that. But it keeps the addresses of freed memory, advice included, and uses the lowest first.
func useHugePages(bytes int64) {
	var system unix.Sysinfo_t
	if unix.Sysinfo(&system) != nil {
		return
	}
	size := int(min(bytes, int64(system.Totalram)*int64(system.Unit)/2, debug.SetMemoryLimit(-1), 1<<(unix.SizeofPtr*8-2)))
	// A refused allocation would end the program, so the system is asked first.
	trial, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil || unix.Munmap(trial) != nil {
		return
	}
	_ = unix.Madvise(make([]byte, size), unix.MADV_HUGEPAGE) // small pages will do
	debug.FreeOSMemory()
}
