package certs

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// A mirror has a Folder's files in memory, under paths that only this process has. On a disk, the key would get into backups.
type mirror struct{ bundle, pair *os.File }

func newMirror(f files) (*mirror, error) {
	bundle, err := inMemory(f.bundleText())
	if err != nil {
		return nil, err
	}
	pair, err := inMemory(f.pairText())
	if err == nil {
		_, err = os.ReadFile(pathOf(pair)) // /proc may not be mounted
	}
	if err != nil {
		return nil, errors.Join(err, bundle.Close(), pair.Close())
	}
	return &mirror{bundle, pair}, nil
}

// bundleText leaves out the blocks that are no certificates, such as a CRL. Go skips those, and etcd refuses the whole file.
func (f files) bundleText() string {
	var text []byte
	for block, rest := pem.Decode([]byte(f.bundle)); block != nil; block, rest = pem.Decode(rest) {
		if one := pem.EncodeToMemory(block); x509.NewCertPool().AppendCertsFromPEM(one) {
			text = append(text, one...)
		}
	}
	return string(text)
}

func (f files) pairText() string { return f.cert + "\n" + f.key }

func (m *mirror) paths() (bundle, cert, key string) {
	return pathOf(m.bundle), pathOf(m.pair), pathOf(m.pair)
}

func (m *mirror) set(f files) error {
	return errors.Join(replace(m.bundle, f.bundleText()), replace(m.pair, f.pairText()))
}

func pathOf(f *os.File) string { return fmt.Sprintf("/proc/self/fd/%d", f.Fd()) }

func inMemory(text string) (*os.File, error) {
	fd, err := unix.MemfdCreate("certs", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	f := os.NewFile(uintptr(fd), "certs")
	if _, err := f.WriteString(text); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// replace gives the descriptor another file, so that a reader gets the old text or the new, whole.
func replace(f *os.File, text string) error {
	next, err := inMemory(text)
	if err != nil {
		return err
	}
	defer next.Close()
	defer runtime.KeepAlive(f)
	return unix.Dup3(int(next.Fd()), int(f.Fd()), unix.O_CLOEXEC)
}
