package folder

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

func TestWriteFollowsALinkAndKeepsPermissions(t *testing.T) {
	dir := t.TempDir()
	link, target := filepath.Join(dir, "link"), filepath.Join(dir, "target")
	if err := os.Symlink("target", link); err != nil {
		t.Skip(err)
	}
	for want := range 2 { // the target is not there, and then it is
		var got int
		if err := Write(link, want); err != nil {
			t.Fatal(err)
		} else if found, err := Read(target, &got); !found || got != want {
			t.Fatalf("the target holds %d, not %d: %v, %v", got, want, found, err)
		}
		if info, _ := os.Stat(target); want > 0 && info.Mode() != 0o600 {
			t.Errorf("its mode is now %v", info.Mode())
		}
		os.Chmod(target, 0o600)
	}
	if info, err := os.Lstat(link); err != nil || info.Mode().Type() != fs.ModeSymlink {
		t.Errorf("the link has been replaced: %v", err)
	}
}
