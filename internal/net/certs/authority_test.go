package certs

import (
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
