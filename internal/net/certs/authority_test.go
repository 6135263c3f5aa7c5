package certs

import (
	"bytes"
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestANewCAOutlivesAPowerCut(t *testing.T) {
	var synced []string
	defer func(real func(*os.File) error) { syncFile = real }(syncFile)
	syncFile = func(f *os.File) error {
		synced = append(synced, f.Name())
		return f.Sync()
	}
	ca := Authority{Dir: t.TempDir()}
	if err := ca.Create(); err != nil {
		t.Fatal(err)
	}
	files, _ := filepath.Glob(filepath.Join(ca.Dir, "*"))
	for _, path := range files {
		if !slices.Contains(synced, path+".new") {
			t.Errorf("%s was not synced before it got its name", path)
		}
	}
	if len(files) == 0 || slices.Index(synced, ca.Dir) != len(synced)-1 {
		t.Errorf("the folder was not synced last: %v", synced)
	}
}

func TestTheNextCAJoinsABundleThatLacksItsLastNewline(t *testing.T) {
	ca := Authority{t.TempDir()}
	path, first := filepath.Join(ca.Dir, BundleFile), ca.Create()
	bundle, err := os.ReadFile(path)
	if err := errors.Join(first, err, os.WriteFile(path, bytes.TrimSpace(bundle), 0o600), ca.Create()); err != nil {
		t.Fatal(err)
	}
	bundle, _ = os.ReadFile(path)
	_, rest := pem.Decode(bundle)
	if second, _ := pem.Decode(rest); second == nil {
		t.Errorf("the bundle has no two certificates:\n%s", bundle)
	}
}
