package store

import (
	"bytes"
	"encoding/binary"
	"hash/fnv"
	"os"
	"slices"

	bolt "go.etcd.io/bbolt"

	"github.com/murmur-search/murmur/internal/base/quietio"
)

// The layout of bbolt's pages, version 2, in the machine's byte order:
//
//	header   id(8) kind(2) count(2) overflow pages(4)
//	branch   count times: key offset(4) key length(4) child page(8)
//	leaf     count times: flags(4) key offset(4) key length(4) value length(4)
//	bucket   a leaf value: root page(8) sequence(8), then a whole leaf page if the root is 0
//	freelist count times page(8); if count is longFreelist, the first is the real count
const (
	pageHeaderBytes   = 16
	elementBytes      = 16
	bucketHeaderBytes = 16
	metaPages         = 2
	metaFreelistAt    = 48 // The offset of the freelist's page number in a meta page.
	metaTxIDAt        = 64
	metaChecksumAt    = 72
	minFileBytes      = 4 * 4096

	branchPage   = 0x01
	leafPage     = 0x02
	freelistPage = 0x10
	bucketFlag   = 0x01
	longFreelist = 0xFFFF

	maxDepth = 64
)

// pages reads a bbolt file without trusting it. bbolt follows page numbers blindly, in its own
// check too, so a flipped bit could send it round a loop or make it overwrite a page in use.
type pages struct {
	file             *os.File
	size, root, txID uint64
	claimed          []bool   // By page number: found in the tree or on the freelist.
	spare            [][]byte // Buffers of pages that have been checked.
}

func (f *file) pages(tx *bolt.Tx) *pages {
	p := &pages{file: f.raw, size: uint64(f.db.Info().PageSize), txID: uint64(tx.ID())}
	p.root = uint64(tx.Cursor().Bucket().Root())
	p.claimed = make([]bool, uint64(tx.Size())/p.size)
	return p
}

func uint16At(b []byte, at uint64) uint64 { return uint64(binary.NativeEndian.Uint16(b[at:])) }
func uint32At(b []byte, at uint64) uint64 { return uint64(binary.NativeEndian.Uint32(b[at:])) }
func uint64At(b []byte, at uint64) uint64 { return binary.NativeEndian.Uint64(b[at:]) }

// checkMetas makes sure that both meta pages exist and that one is valid. The other may be half written.
func checkMetas(file *os.File, pageSize int64) error {
	for _, offset := range [metaPages]int64{pageSize, 0} {
		if valid, err := validMeta(file, offset); valid || err != nil {
			return err
		}
	}
	return damaged("no valid meta page")
}

func hasTornMeta(file *os.File, pageSize int64) bool {
	first, _ := validMeta(file, 0) // One that cannot be read is torn.
	second, _ := validMeta(file, pageSize)
	return !first || !second
}

func validMeta(file *os.File, offset int64) (bool, error) {
	meta := make([]byte, metaChecksumAt+8)
	if _, err := quietio.ReadCached(file, meta, offset); err != nil {
		return false, damaged("meta page: %v", err)
	}
	sum := fnv.New64a()
	sum.Write(meta[pageHeaderBytes:metaChecksumAt])
	return sum.Sum64() == uint64At(meta, metaChecksumAt), nil
}

// check makes sure that the pages form one sorted tree, and that none is both in it and free.
func (p *pages) check() error {
	var last [1]byte
	if _, err := p.file.ReadAt(last[:], int64(uint64(len(p.claimed))*p.size)-1); err != nil {
		return damaged("truncated: %v", err)
	}
	if _, err := p.free(); err != nil {
		return err
	}
	return p.checkSubtree(p.root, nil, nil, 0)
}

func (p *pages) claim(id uint64) error {
	if id < metaPages || id >= uint64(len(p.claimed)) || p.claimed[id] {
		return damaged("page %d is out of range or used twice", id)
	}
	p.claimed[id] = true
	return nil
}

func (p *pages) readAt(id, count uint64) ([]byte, error) {
	var page []byte
	if last := len(p.spare) - 1; last >= 0 {
		page, p.spare = p.spare[last][:0], p.spare[:last]
	}
	page = slices.Grow(page, int(count*p.size))[:count*p.size]
	if _, err := p.file.ReadAt(page, int64(id*p.size)); err != nil {
		return nil, damaged("page %d: %v", id, err)
	}
	return page, nil
}

// read claims and returns a page with its overflow.
func (p *pages) read(id uint64) ([]byte, error) {
	if err := p.claim(id); err != nil {
		return nil, err
	}
	page, err := p.readAt(id, 1)
	if err != nil {
		return nil, err
	}
	if uint64At(page, 0) != id {
		return nil, damaged("page %d has another number", id)
	}
	overflow := uint32At(page, 12)
	if overflow == 0 {
		return page, nil
	}
	for i := range overflow {
		if err := p.claim(id + 1 + i); err != nil {
			return nil, err
		}
	}
	return p.readAt(id, 1+overflow)
}

// free claims and returns the pages that the tree does not use.
func (p *pages) free() ([]uint64, error) {
	meta, err := p.readAt(p.txID%metaPages, 1)
	if err != nil {
		return nil, err
	}
	if uint64At(meta, metaTxIDAt) != p.txID {
		return nil, damaged("meta page is out of place")
	}
	page, err := p.read(uint64At(meta, metaFreelistAt))
	if err != nil {
		return nil, err
	}
	count, list := uint16At(page, 10), page[pageHeaderBytes:]
	if count == longFreelist {
		count, list = uint64At(list, 0), list[8:]
	}
	if uint16At(page, 8) != freelistPage || count > uint64(len(list)/8) {
		return nil, damaged("bad freelist")
	}
	free := make([]uint64, count)
	for i := range count {
		free[i] = uint64At(list, i*8)
		if err := p.claim(free[i]); err != nil {
			return nil, err
		}
	}
	return free, nil
}

// checkSubtree checks the pages under id, whose keys must be at least low and, if high is not nil, below it.
func (p *pages) checkSubtree(id uint64, low, high []byte, depth int) error {
	page, err := p.read(id)
	if err != nil {
		return err
	}
	err = p.checkPage(page, low, high, depth)
	p.spare = append(p.spare, page)
	return err
}

func (p *pages) checkPage(page, low, high []byte, depth int) error {
	kind, count := uint16At(page, 8), uint16At(page, 10)
	if (kind != leafPage && (kind != branchPage || count == 0)) || depth > maxDepth ||
		pageHeaderBytes+count*elementBytes > uint64(len(page)) {
		return damaged("page %d has a bad header", uint64At(page, 0))
	}
	// Backwards, so that each key is the upper bound of the one before.
	for i := count; i > 0; i-- {
		e, ok := readElement(page, kind, pageHeaderBytes+(i-1)*elementBytes)
		if !ok || bytes.Compare(e.key, low) < 0 || (high != nil && bytes.Compare(e.key, high) >= 0) ||
			(i == 1 && low != nil && !bytes.Equal(e.key, low)) {
			return damaged("page %d has a bad key", uint64At(page, 0))
		}
		var err error
		if kind == branchPage {
			err = p.checkSubtree(e.child, e.key, high, depth+1)
		} else if e.isBucket {
			err = p.checkBucket(e.value, depth+1)
		}
		if err != nil {
			return err
		}
		high = e.key
	}
	return nil
}

func (p *pages) checkBucket(value []byte, depth int) error {
	if len(value) >= bucketHeaderBytes && uint64At(value, 0) != 0 {
		return p.checkSubtree(uint64At(value, 0), nil, nil, depth)
	}
	if len(value) < bucketHeaderBytes+pageHeaderBytes || uint16At(value, bucketHeaderBytes+8) != leafPage {
		return damaged("bad bucket")
	}
	return p.checkPage(value[bucketHeaderBytes:], nil, nil, depth)
}

type element struct {
	key, value []byte
	child      uint64
	isBucket   bool
}

func readElement(page []byte, kind, at uint64) (e element, ok bool) {
	var start, keyLen, valueLen uint64
	if kind == branchPage {
		start, keyLen, e.child = at+uint32At(page, at), uint32At(page, at+4), uint64At(page, at+8)
	} else {
		e.isBucket = uint32At(page, at)&bucketFlag != 0
		start, keyLen, valueLen = at+uint32At(page, at+4), uint32At(page, at+8), uint32At(page, at+12)
	}
	if keyLen == 0 || start+keyLen+valueLen > uint64(len(page)) {
		return e, false
	}
	e.key, e.value = page[start:][:keyLen], page[start+keyLen:][:valueLen]
	return e, true
}
