package coordinator

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	_ "unsafe" // for go:linkname

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"golang.org/x/sys/unix"
)

// A database keeps the records of one attempt's member in a file that is only in memory. etcd checks nothing that it reads from there,
// and judges conditional writes by it, so a bit that a disk had flipped would part the member from the others.
// Its log stays in the folder, and has checksums.
type database struct {
	dir string // Config.Dir

	mu       sync.Mutex
	file     *os.File
	opened   bool                       // since the member last started
	received map[[sha256.Size]byte]bool // the checksums of the snapshots that it has been sent
}

// databases has those of this process, by the path that etcd opens.
var databases sync.Map

// etcd takes only a path, and has no public way to say how that is opened. The tests of this file fail if another release lacks this variable.
//
//go:linkname boltOptions go.etcd.io/etcd/server/v3/storage/backend.boltOpenOptions
var boltOptions *bbolt.Options

func init() {
	if boltOptions == nil {
		return
	}
	boltOptions.OpenFile = func(path string, flag int, mode os.FileMode) (*os.File, error) {
		onDisk, err := os.OpenFile(path, flag, mode)
		if d, ours := databases.Load(path); ours && err == nil {
			return d.(*database).open(onDisk)
		}
		return onDisk, err
	}
}

// memoryFiles is how this system keeps a file in memory. Only a test changes it.
var memoryFiles = systemMemoryFiles

// A memoryFileKind makes files that have no path, and so leave nothing behind when the process is killed.
type memoryFileKind struct {
	create func(dir string) (*os.File, error)
	pin    bool // the file has a disk behind it, so etcd must lock its pages in memory: they are then never read from there
}

// pinnedFiles are for a system that has no files in memory.
var pinnedFiles = memoryFileKind{pin: true, create: func(dir string) (*os.File, error) {
	f, err := os.CreateTemp(dir, "rowlock-etcd")
	if err != nil {
		return nil, err
	}
	return f, os.Remove(f.Name())
}}

// CheckMemory returns an error if the system forbids this process the files in memory that a member needs.
func CheckMemory() error {
	if memoryFiles.pin {
		return nil // those are ordinary files
	}
	f, err := memoryFiles.create("")
	if err != nil {
		return fmt.Errorf("a coordinator must keep etcd's database in memory, because a disk could damage it unnoticed: "+
			"allow that system call, or give this node --scratch, so that it is never a coordinator: %w", err)
	}
	return f.Close()
}

// prepareDatabase comes before each start of the attempt's member.
func prepareDatabase(dir, attempt string) (_ *database, err error) {
	path := datadir.ToBackendFileName(filepath.Join(dir, attempt))
	entry, _ := databases.LoadOrStore(path, &database{dir: dir, received: map[[sha256.Size]byte]bool{}})
	d := entry.(*database)
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.opened = false; d.file == nil {
		d.file, err = memoryFiles.create(dir)
	}
	return d, err
}

// dropDatabases lets go of those whose members had their folders in dir.
func dropDatabases(dir string) {
	for path, entry := range databases.Range {
		if d := entry.(*database); d.dir == dir {
			databases.Delete(path)
			d.mu.Lock()
			_ = d.file.Close() // it may be nil
			d.mu.Unlock()
		}
	}
}

// open returns the file that etcd gets in the place of onDisk. A member opens its database as it starts, and again whenever it has put a snapshot there.
func (d *database) open(onDisk *os.File) (*os.File, error) {
	snapshot, readErr := io.ReadAll(onDisk) // not under the lock, since a disk can hang
	d.mu.Lock()
	defer d.mu.Unlock()
	go onDisk.Close() // likewise
	if readErr != nil {
		return nil, readErr
	}
	if d.opened {
		if err := d.replace(snapshot); err != nil {
			return nil, err
		}
	}
	d.opened = true
	fd, err := unix.FcntlInt(d.file.Fd(), unix.F_DUPFD_CLOEXEC, 0) // etcd closes its own, and a learner may start again
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), onDisk.Name()), nil
}

var errDamagedSnapshot = errors.New("the disk has damaged a snapshot")

// replace makes a new file, since etcd goes on reading the old one for a while.
func (d *database) replace(snapshot []byte) error {
	if !d.received[sha256.Sum256(snapshot)] {
		return errDamagedSnapshot
	}
	next, err := memoryFiles.create(d.dir)
	if err != nil {
		return err
	}
	defer d.file.Close()
	d.file = next
	_, err = next.Write(snapshot)
	return err
}

// noteSnapshots takes the checksum of each snapshot on its way to the disk. One follows a raft message, and that follows its size.
func (d *database) noteSnapshots(peers http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == rafthttp.RaftSnapshotPrefix {
			size, sum := make([]byte, 8), sha256.New()
			n, _ := io.ReadFull(r.Body, size) // etcd refuses what is too short
			message := io.LimitReader(r.Body, int64(binary.BigEndian.Uint64(size)))
			r = r.Clone(r.Context())
			r.Body = io.NopCloser(io.MultiReader(bytes.NewReader(size[:n]), message, io.TeeReader(r.Body, sum), atEnd(func() {
				d.mu.Lock()
				defer d.mu.Unlock()
				d.received[[sha256.Size]byte(sum.Sum(nil))] = true
			})))
		}
		peers.ServeHTTP(w, r)
	})
}

// atEnd is an empty reader, which is called when it is read.
type atEnd func()

func (f atEnd) Read([]byte) (int, error) {
	f()
	return 0, io.EOF
}
