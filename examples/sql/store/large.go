package store

import (
	"context"
	"crypto/rand"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// largeCommit is how many writes go into a file of their own. Pebble finishes batches in order, so all transactions would wait
// while one of millions is logged and sorted. It adopts a file in one short step.
const largeCommit = 10_000

// incoming is the folder of those files, inside the store's. A crash can leave some there.
const incoming = "incoming"

// prepareWrites returns a function that applies them durably, all or none, and one that must follow in any case.
func (s *Store) prepareWrites(writes []Entry) (apply func() error, discard func(), _ error) {
	if len(writes) < largeCommit {
		batch := s.db.NewBatch()
		return func() error { return batch.Commit(&pebble.WriteOptions{Sync: !batch.Empty()}) }, func() { batch.Close() },
			writeAll(writes, func(key, value []byte) error { return batch.Set(key, value, nil) }, func(key []byte) error { return batch.Delete(key, nil) })
	}
	path := s.options.FS.PathJoin(s.dir, incoming, rand.Text())
	apply = func() error {
		if err := s.db.LogData(nil, pebble.Sync); err != nil { // the stamps must not be lost once their writes are saved
			return err
		}
		return s.db.Ingest(context.Background(), []string{path})
	}
	return apply, func() { s.options.FS.Remove(path) }, s.writeFile(path, writes)
}

func (s *Store) writeFile(path string, writes []Entry) error {
	file, err := s.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: s.options.BytesPerSync}) // or others' syncs would wait for all of it
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.options.MakeWriterOptions(0, s.db.TableFormat()))
	return errors.Join(writeAll(writes, table.Set, table.Delete), table.Close())
}

func writeAll(writes []Entry, set func(key, value []byte) error, remove func(key []byte) error) (err error) {
	for i := 0; err == nil && i < len(writes); i++ {
		if w := writes[i]; w.Value == "" {
			err = remove([]byte(dataPrefix + w.Key))
		} else {
			err = set([]byte(dataPrefix+w.Key), []byte(w.Value))
		}
	}
	return err
}
