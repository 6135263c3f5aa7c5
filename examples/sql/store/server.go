package store

import (
	"errors"
	"net"
	"net/rpc"
	"slices"
	"strconv"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

// The first byte of a key in Pebble says what it is.
const (
	dataPrefix    = "d"
	fencesPrefix  = "f"
	counterPrefix = "n"
	clusterKey    = "c"
)

// A Store serves one folder.
type Store struct {
	db       *pebble.DB
	dir      string
	options  *pebble.Options
	latches  latches
	commits  sync.RWMutex // see Commit.Alone
	counters sync.Mutex
}

// Open opens the store in dir, or makes one there.
func Open(dir string) (*Store, error) { return open(dir, new(pebble.Options)) }

func open(dir string, options *pebble.Options) (*Store, error) {
	options.CacheSize, options.MemTableSize = 512<<20, 64<<20
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // an insert looks for keys that are absent
	options.Logger = errorsOnly{pebble.DefaultLogger}
	options.EnsureDefaults()
	db, err := pebble.Open(dir, options)
	if files := options.FS.PathJoin(dir, incoming); err == nil {
		err = errors.Join(options.FS.RemoveAll(files), options.FS.MkdirAll(files, 0o755))
	}
	return &Store{db: db, dir: dir, options: options}, err
}

type errorsOnly struct{ pebble.Logger }

func (errorsOnly) Infof(string, ...any) {}

// Serve answers connections until the listener fails.
func (s *Store) Serve(listener net.Listener) error {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return err
		}
		server, caller := rpc.NewServer(), &caller{store: s}
		if err := server.RegisterName("Store", caller); err != nil {
			return err
		}
		go func() {
			server.ServeConn(conn)
			caller.dropSnapshot()
			caller.dropParts()
		}()
	}
}

// A caller is the store's end of a Conn.
type caller struct {
	store    *Store
	snapshot *pebble.Snapshot
	parts    *parts // nil unless a large commit is coming
}

func (c *caller) dropSnapshot() {
	if c.snapshot != nil {
		c.snapshot.Close()
	}
}

func (c *caller) Scan(scan Scan, page *Page) error {
	if scan.Renew {
		c.dropSnapshot()
		c.snapshot = c.store.db.NewSnapshot()
	} else if c.snapshot == nil {
		return errors.New("the store has restarted during the statement")
	}
	iter, err := c.snapshot.NewIter(nil)
	if err != nil {
		return err
	}
	defer iter.Close()
	first, next := iter.First, iter.Next
	if scan.Reverse {
		first, next = iter.Last, iter.Prev
	}
	for i, span := range scan.Spans {
		iter.SetBounds([]byte(dataPrefix+span.Lo), []byte(dataPrefix+span.Hi))
		for ok := first(); ok; ok = next() {
			entry := Entry{Key: string(iter.Key()[len(dataPrefix):]), Value: string(iter.Value())}
			if len(page.Entries) == scan.Limit {
				page.Rest = slices.Insert(scan.Spans[i+1:], 0, span.from(entry.Key, scan.Reverse))
				return nil
			}
			if scan.Follow {
				if entry.Target, err = get(c.snapshot, dataPrefix+entry.Value); err != nil {
					return err
				}
			}
			page.Entries = append(page.Entries, entry)
		}
		if err := iter.Error(); err != nil {
			return err
		}
	}
	return nil
}

// from returns the part of s that a scan has yet to read when it comes to key.
func (s Span) from(key string, reverse bool) Span {
	if reverse {
		return Span{s.Lo, key + "\x00"}
	}
	return Span{key, s.Hi}
}

func (c *caller) Count(count Count, n *uint64) error {
	c.store.counters.Lock()
	defer c.store.counters.Unlock()
	key := counterPrefix + count.Counter
	text, err := get(c.store.db, key)
	if err != nil {
		return err
	}
	last, _ := strconv.ParseUint(text, 10, 64) // 0 for a new counter
	if *n = count.Use; *n == 0 {
		*n = last + 1
	}
	return c.store.db.Set([]byte(key), strconv.AppendUint(nil, max(last, *n), 10), pebble.NoSync)
}

func get(from pebble.Reader, key string) (string, error) {
	value, closer, err := from.Get([]byte(key))
	if err == pebble.ErrNotFound {
		return "", nil
	} else if err != nil {
		return "", err
	}
	defer closer.Close()
	return string(value), nil
}
