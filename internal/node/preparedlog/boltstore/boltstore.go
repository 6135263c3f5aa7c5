// Package boltstore is a preparedlog.Store in one file of bbolt's. The first byte of a key names its bucket,
// so a commit of small values does not rewrite the pages of large ones.
package boltstore

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync"
	"time"

	bolt "go.etcd.io/bbolt"

	"rowlock/internal/node/preparedlog"
)

// A Store makes no file until it is written to.
type Store struct {
	path string

	mu        sync.Mutex
	db        *bolt.DB // nil until a write, and after one has failed
	tx        *bolt.Tx // between Write and Sync
	shrinkAt  time.Time
	isChecked bool // by checkShape
}

// New opens nothing yet.
func New(path string) *Store { return &Store{path: path} }

// lockWithin is how long it waits for the file's lock, which only an earlier node of the same process can have.
const lockWithin = 5 * time.Second

// guarded turns what bbolt makes of a damaged file, a panic or a fault in its mapping, into an error.
func guarded(f func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("the file is damaged: %v", p)
		}
	}()
	return f()
}

// Scan implements preparedlog.Store. It needs no room, and no right to write.
func (s *Store) Scan(f func(key, value []byte) error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return guarded(func() (err error) {
		db := s.db
		if db == nil {
			db, err = bolt.Open(s.path, 0, &bolt.Options{ReadOnly: true, Timeout: lockWithin})
			if errors.Is(err, fs.ErrNotExist) {
				return nil
			} else if err != nil {
				return err
			}
			defer db.Close()
		}
		if !s.isChecked {
			if err := db.View(checkShape); err != nil {
				return err
			}
			s.isChecked = true
		}
		return db.View(func(tx *bolt.Tx) error {
			return tx.ForEach(func(_ []byte, b *bolt.Bucket) error { return b.ForEach(f) })
		})
	})
}

// open also syncs the folder, since the file may be new there.
func (s *Store) open() error {
	if s.db != nil {
		return nil
	}
	_, missing := os.Lstat(s.path)
	db, err := bolt.Open(s.path, 0o600, &bolt.Options{Timeout: lockWithin, FreelistType: bolt.FreelistMapType})
	if err != nil {
		if errors.Is(missing, fs.ErrNotExist) {
			_ = os.Remove(s.path) // a full disk may have taken a part of its first pages, and it would never open
		}
		return err
	}
	s.db = db
	dir, err := os.Open(filepath.Dir(s.path))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// change closes the file after a failure, so that the next attempt begins with what is on the disk.
func (s *Store) change(f func() error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	err := guarded(f)
	if err != nil {
		_ = s.close() // err says more
	}
	return err
}

func (s *Store) close() error {
	db, tx := s.db, s.tx
	s.db, s.tx = nil, nil
	return guarded(func() error {
		if tx != nil {
			_ = tx.Rollback() // a failed commit has done that
		}
		if db == nil {
			return nil
		}
		return db.Close()
	})
}

// Close must not come between Write and Sync.
func (s *Store) Close() error { return s.change(s.close) }

// Write implements preparedlog.Store.
func (s *Store) Write(writes []preparedlog.Write) error {
	return s.change(func() (err error) {
		if err = s.open(); err != nil {
			return err
		}
		if s.tx, err = s.db.Begin(true); err != nil {
			return err
		}
		for _, w := range writes {
			if err := s.write([]byte(w.Key), w.Value); err != nil {
				return err
			}
		}
		return nil
	})
}

func (s *Store) write(key, value []byte) error {
	b, err := s.tx.CreateBucketIfNotExists(key[:1])
	if err != nil {
		return err
	} else if value == nil {
		return b.Delete(key)
	}
	b.FillPercent = 0.9 // new keys come at the end
	return b.Put(key, value)
}

// Sync implements preparedlog.Store.
func (s *Store) Sync() error {
	return s.change(func() error {
		err := s.tx.Commit()
		if err == nil {
			s.tx = nil
		}
		return err
	})
}

// Reset implements preparedlog.Store. It keeps the file beside the next, in case somebody wants to look at it.
func (s *Store) Reset() error {
	return s.change(func() error {
		_ = s.close() // it is not wanted any more
		if err := os.Rename(s.path, s.path+".unusable"); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	})
}

const (
	// The file is copied once it has more than so many bytes, and less than one in sparseness is in use. bbolt never gives pages back.
	shrinkAbove, sparseness = 4 << 20, 4
	// shrinkRetry is the pause after a copy has failed, as it does on a full disk.
	shrinkRetry = 10 * time.Second
)

// Shrink replaces a file that is mostly free pages with a copy. A power cut leaves one or the other, and both have the same.
func (s *Store) Shrink() error {
	return s.change(func() error {
		if s.db == nil || time.Now().Before(s.shrinkAt) || !s.isSparse() {
			return nil
		}
		next := s.path + ".new"
		defer os.Remove(next)
		if err := s.copyTo(next); err != nil {
			s.shrinkAt = time.Now().Add(shrinkRetry)
			return err
		}
		if err := s.close(); err != nil {
			return err
		}
		return os.Rename(next, s.path) // the next write syncs the folder
	})
}

func (s *Store) isSparse() (is bool) {
	_ = s.db.View(func(tx *bolt.Tx) error { // it fails only if db is closed
		inUse := tx.Size() - int64(s.db.Stats().FreeAlloc)
		is = tx.Size() > shrinkAbove && inUse*sparseness < tx.Size()
		return nil
	})
	return is
}

func (s *Store) copyTo(path string) error {
	_ = os.Remove(path) // a crash may have left one
	to, err := bolt.Open(path, 0o600, &bolt.Options{Timeout: lockWithin})
	if err != nil {
		return err
	}
	const txBytes = 16 << 20
	return errors.Join(bolt.Compact(to, s.db, txBytes), to.Close())
}
