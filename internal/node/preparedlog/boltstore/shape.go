package boltstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"os"

	bolt "go.etcd.io/bbolt"
)

// bbolt has checksums only on its two roots, and trusts all other pages. One wrong bit can make its cursor, and its own Check,
// go round a cycle until memory has run out. So a file that an earlier process has left is first seen to be a tree.
// These are the places in version 2 of its format.
const (
	countAt, overflowAt, flagsAt, pageHeader = 10, 12, 8, 16
	freelistAt, commitAt, checksumAt         = pageHeader + 32, pageHeader + 48, pageHeader + 56 // in a root
	elementBytes, bucketHeader               = 16, 16
	branchPage, leafPage, freelistPage       = 0x01, 0x02, 0x10
	holdsBucket                              = 0x01
	countFollows                             = 0xffff
)

var native = binary.NativeEndian

// A shape is a walk through a file's pages. It panics where an offset is out of bounds.
type shape struct {
	file     *os.File
	pageSize uint64
	used     []bool // by page
}

// checkShape returns nil if both roots are sound, and no page has two uses, be that in the tree or in the list of free ones.
func checkShape(tx *bolt.Tx) error {
	file, err := os.Open(tx.DB().Path())
	if err != nil {
		return err
	}
	defer file.Close()
	s := shape{file: file, pageSize: uint64(tx.DB().Info().PageSize)}
	s.used = make([]bool, uint64(tx.Size())/s.pageSize)
	if err := s.checkEarlierRoot(uint64(tx.ID() - 1)); err != nil {
		return err
	}
	root, err := s.read(uint64(tx.ID() % 2))
	if err != nil {
		return err
	}
	return errors.Join(s.walkFreelist(native.Uint64(root[freelistAt:])), s.walk(uint64(tx.Cursor().Bucket().Root())))
}

// checkEarlierRoot sees that the root which bbolt has passed over is that of the commit before. It passes over a damaged one too,
// which may have been the later, and answered. A power cut does not tear a root, since that is within one sector.
func (s *shape) checkEarlierRoot(commit uint64) error {
	root, err := s.read(commit % 2)
	if err != nil {
		return err
	}
	sum := fnv.New64a()
	sum.Write(root[pageHeader:checksumAt])
	if sum.Sum64() != native.Uint64(root[checksumAt:]) || native.Uint64(root[commitAt:]) != commit {
		return errors.New("a root is damaged, so the last commit may be missing")
	}
	return nil
}

func (s *shape) use(id uint64) {
	if s.used[id] {
		panic(fmt.Sprintf("page %d has two uses", id))
	}
	s.used[id] = true
}

func (s *shape) read(id uint64) ([]byte, error) {
	s.use(id)
	page := make([]byte, s.pageSize)
	if _, err := s.file.ReadAt(page, int64(id*s.pageSize)); err != nil {
		return nil, err
	}
	overflow := uint64(native.Uint32(page[overflowAt:]))
	for i := range overflow {
		s.use(id + 1 + i)
	}
	page = append(page, make([]byte, overflow*s.pageSize)...)
	_, err := s.file.ReadAt(page[s.pageSize:], int64((id+1)*s.pageSize))
	return page[:len(page):len(page)], err
}

func (s *shape) walkFreelist(id uint64) error {
	page, err := s.read(id)
	if err != nil {
		return err
	} else if native.Uint16(page[flagsAt:]) != freelistPage {
		return errors.New("the list of free pages is damaged")
	}
	count, ids := uint64(native.Uint16(page[countAt:])), page[pageHeader:]
	if count == countFollows {
		count, ids = native.Uint64(ids), ids[8:]
	}
	for i := range count {
		s.use(native.Uint64(ids[8*i:]))
	}
	return nil
}

func (s *shape) walk(id uint64) error {
	page, err := s.read(id)
	if err != nil {
		return err
	}
	return s.walkElements(page)
}

func (s *shape) walkElements(page []byte) (err error) {
	flags, count := native.Uint16(page[flagsAt:]), int(native.Uint16(page[countAt:]))
	if flags != leafPage && (flags != branchPage || count == 0) {
		return errors.New("a page is of the wrong kind")
	}
	for i := 0; i < count && err == nil; i++ {
		element := page[pageHeader+i*elementBytes:]
		if flags == branchPage {
			_ = element[native.Uint32(element):][:native.Uint32(element[4:])] // its key
			err = s.walk(native.Uint64(element[8:]))
			continue
		}
		size := native.Uint32(element[12:])
		value := element[native.Uint32(element[4:]):][native.Uint32(element[8:]):][:size:size]
		switch {
		case native.Uint32(element)&holdsBucket == 0:
		case native.Uint64(value) != 0:
			err = s.walk(native.Uint64(value))
		case native.Uint16(value[bucketHeader+flagsAt:]) != leafPage:
			err = errors.New("a small bucket is of the wrong kind")
		default:
			err = s.walkElements(value[bucketHeader:])
		}
	}
	return err
}
