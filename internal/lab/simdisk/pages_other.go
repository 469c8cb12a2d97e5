//go:build !linux

package simdisk

func inHugePages[T any](n int) []T { return make([]T, 0, n) }
