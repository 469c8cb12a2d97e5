// scripts/lab-runtime adds this file to package netip, for package virtual.

package netip

import (
	"unique"
	"unsafe"
)

var labV4, labV6 = addrDetail{}, addrDetail{isV6: true}

// labFixed stands in for unique.Make, whose result lies on the heap. An Addr's hash would then differ from run to run.
func labFixed(detail *addrDetail) unique.Handle[addrDetail] {
	return *(*unique.Handle[addrDetail])(unsafe.Pointer(&detail))
}
