package coordinator

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/wal"
)

// A member's folder is named after its attempt, and etcd puts only "member" in it.
var attemptName = regexp.MustCompile(fmt.Sprintf("^[A-Z2-7]{%d}$", attemptLength))

// removeMemberFolders removes what members have left in dir, and nothing else. With "--dir /var/lib", dir is another program's.
func removeMemberFolders(dir string) (err error) {
	dropDatabases(dir)
	entries, _ := os.ReadDir(dir) // what cannot be listed is left
	for _, e := range entries {
		path := filepath.Join(dir, e.Name())
		if !e.IsDir() || !attemptName.MatchString(e.Name()) || !holdsOnly(path, func(e fs.DirEntry) bool { return e.Name() == "member" }) {
			continue
		}
		// An abandoned member keeps its files open, and so their room. Its database must stay whole, for that is mapped into memory.
		logs, _ := fs.Glob(os.DirFS(path), "member/wal*/*")
		for _, log := range logs {
			_ = os.Truncate(filepath.Join(path, log), 0) // the removal says what is wrong
		}
		err = errors.Join(err, os.RemoveAll(path))
	}
	// With TLS, the members of release 0.1.0 listened here.
	if sockets := dir + ".sockets"; holdsOnly(sockets, func(e fs.DirEntry) bool { return e.Type() == fs.ModeSocket && len(e.Name()) == 8 }) {
		err = errors.Join(err, os.RemoveAll(sockets))
	}
	return err
}

func holdsOnly(dir string, ours func(fs.DirEntry) bool) bool {
	entries, err := os.ReadDir(dir)
	return err == nil && !slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return !ours(e) })
}

// tryFolder returns nil if dir has room for a new member: two segments of its log, and half as much as one for its database.
func tryFolder(dir string) error {
	_ = removeMemberFolders(dir) // what stays may not be in the way
	trial := filepath.Join(dir, newAttempt())
	if err := os.MkdirAll(trial, 0o700); err != nil {
		return err
	}
	defer os.RemoveAll(trial)
	f, err := os.Create(filepath.Join(trial, "member"))
	if err != nil {
		return err
	}
	// Not every file system sets room aside, so it writes too.
	room := wal.SegmentSizeBytes * 5 / 2
	if err = fileutil.Preallocate(f, room, true); err == nil {
		_, err = f.Write(make([]byte, 64<<10))
	}
	if err = errors.Join(err, f.Close()); err != nil {
		return fmt.Errorf("etcd needs %d MiB: %w", room>>20, err)
	}
	return nil
}
