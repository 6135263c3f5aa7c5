package folder

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestNoFlippedBitChangesWhatACheckedFileSays(t *testing.T) {
	type record struct{ Epoch, Budget int }
	path, want := filepath.Join(t.TempDir(), "file"), record{203, 50000}
	var got record
	if err := WriteChecked(path, want); err != nil {
		t.Fatal(err)
	} else if _, err := Read(path, &got); err != nil || got != want {
		t.Fatalf("it reads as %v (%v)", got, err)
	}
	data, _ := os.ReadFile(path)
	for bit := range 8 * len(data) {
		data[bit/8] ^= 1 << (bit % 8)
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		var got record
		if _, err := Read(path, &got); err == nil && got != want {
			t.Fatalf("%s reads as %v", data, got)
		}
		data[bit/8] ^= 1 << (bit % 8)
	}
}

func TestAFileIsCheckedThoughItsWhiteSpaceHasChanged(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	data, _ := MarshalChecked(map[string]any{"epoch": 203, "tables": map[string]any{"7": []int{}}})
	for _, change := range [][]string{{"\n", "\r\n"}, {"  ", "\t"}, {"\n", "", " ", ""}} {
		for _, epoch := range []string{"203,", "103,"} {
			text := strings.NewReplacer(append(change, "203,", epoch)...).Replace(string(data))
			if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
			if _, err := Read(path, new(any)); (err == nil) != (epoch == "203,") {
				t.Errorf("%q: got %v", text, err)
			}
		}
	}
}
