// Package folder gives one process a data folder, and keeps small JSON files in it.
package folder

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"rowlock/internal/checksum"
)

// Claim makes dir if need be, and keeps other processes out until release is called or this one ends.
func Claim(dir string) (release func(), err error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, fmt.Errorf("cannot write to the folder %s: %w", dir, errors.Unwrap(err))
	}
	f, err := fileutil.TryLockFile(filepath.Join(dir, "lock"), os.O_WRONLY|os.O_CREATE, 0o600)
	if errors.Is(err, fileutil.ErrLocked) {
		return nil, fmt.Errorf("the folder %s is in use by another rowlock process", dir)
	} else if err != nil {
		return nil, fmt.Errorf("cannot write to the folder %s: %w", dir, err)
	}
	return func() { f.Close() }, nil
}

// Read decodes a file into v, and reports whether there was one.
func Read(path string, v any) (found bool, err error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if data, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), data); err == nil {
		data, err = checksum.Verify("", data)
	}
	if err == nil {
		err = json.Unmarshal(data, v)
	}
	if err != nil {
		return false, fmt.Errorf("%s is damaged: %w", path, err)
	}
	return true, nil
}

// Write replaces a file with v. A reader, or a power cut, finds the old file or the new one, whole.
// It follows a symbolic link, and keeps the old file's permissions.
func Write(path string, v any) error { return write(path, v, marshal) }

// WriteChecked is Write with a checksum, which Read verifies. v must be an object with at least one field.
func WriteChecked(path string, v any) error { return write(path, v, MarshalChecked) }

// MarshalChecked returns what WriteChecked puts in a file.
func MarshalChecked(v any) ([]byte, error) {
	data, err := marshal(v)
	if err != nil {
		return nil, err
	}
	return checksum.Add("", data), nil
}

func marshal(v any) ([]byte, error) {
	data, err := json.MarshalIndent(v, "", "  ")
	return append(data, '\n'), err
}

func write(path string, v any, encode func(any) ([]byte, error)) error {
	data, err := encode(v)
	if err != nil {
		return err
	}
	path, mode, err := resolve(path)
	if err != nil {
		return err
	}
	f, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, mode)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := os.Rename(f.Name(), path); err != nil {
		return err
	}
	parent, _ := filepath.Split(path)
	dir, err := os.Open(parent + ".")
	if err == nil {
		err = errors.Join(dir.Sync(), dir.Close())
	}
	return err
}

// resolve returns the file that a write to path should replace or make, and its permissions.
func resolve(path string) (string, fs.FileMode, error) {
	const mostLinks = 40 // as Linux has it
	for range mostLinks {
		info, err := os.Lstat(path)
		switch {
		case errors.Is(err, fs.ErrNotExist):
			return path, 0o666, nil
		case err != nil:
			return "", 0, err
		case info.Mode().IsRegular():
			return path, info.Mode().Perm(), nil
		case info.Mode().Type() != fs.ModeSymlink:
			return "", 0, fmt.Errorf("%s is not a plain file", path)
		}
		target, err := os.Readlink(path)
		if err != nil {
			return "", 0, err
		} else if !filepath.IsAbs(target) {
			dir, _ := filepath.Split(path)
			target = dir + target // Join would cancel a ".." against a folder that is itself a link
		}
		path = target
	}
	return "", 0, fmt.Errorf("%s is behind too many symbolic links", path)
}
