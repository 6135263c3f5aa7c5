package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"rowlock/internal/folder"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
)

const goodBackup = `{"shards": 4, "epoch": 5, "tables": {"default": {"budget": 50}}, "of_a_later_release": 1}`

func fileWith(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "backup.json")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func mustRun(t *testing.T, args ...string) string {
	t.Helper()
	out, err := exec.Command(localtest.Binary(t), args...).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %v: %s", args, err, out)
	}
	return string(out)
}

// wantNoRestore checks that a restore of the text is refused, and changes neither the file nor the folder.
func wantNoRestore(t *testing.T, text, dir, flags, want string) {
	t.Helper()
	file := fileWith(t, text)
	before, _ := os.ReadFile(filepath.Join(dir, "restore.json"))
	localtest.WantMistake(t, "restore "+file+" --dir "+dir+" "+flags, want)
	if after, _ := os.ReadFile(file); string(after) != text {
		t.Errorf("%s became %s", text, after)
	}
	if after, _ := os.ReadFile(filepath.Join(dir, "restore.json")); string(after) != string(before) {
		t.Errorf("%s left %s in the folder", text, after)
	}
}

func TestRestoreRefusesWhatIsNoBackupAndLeavesItAlone(t *testing.T) {
	t.Parallel()
	status := mustRun(t, "status", "--json", "--addr", localtest.Start(t, local.Config{}).Seeds()[0])
	for text, want := range map[string]string{
		status: `it has no "epoch"`,
		`{"shards": 64, "epochs": 50000, "tables": {}}`:                          `it has no "epoch"`,
		`{"shards": 64, "epoch": 5, "tables": {"7": {"exact-limit": 70}}}`:       `unknown field "exact-limit"`,
		`{"shards": 64, "epoch": 5, "tables": {"7": {"budget": 7}, "7": {}}}`:    `duplicate map key "7"`,
		`{"shards": 64, "epoch": 50000, "tables": {}, "epoch": 5}`:               `duplicate map key "epoch"`,
		`{"shards": 64, "epoch": null, "tables": {}}`:                            `it has no "epoch"`,
		`{"shards": 64, "epoch": 5, "table": {"7": {"budget": 70}}}`:             `it has no "tables"`,
		`{"shards": 64, "epoch": 18446744073709551615, "tables": {}}`:            "past the last",
		`{"shards": 8192, "epoch": 5, "tables": {}}`:                             "1 to 4096 shards",
		`{"shards": 64, "epoch": 5, "tables": {"default": {"budget": -1}}}`:      "cannot be negative",
		`{"shards": 64, "epoch": 5, "tables": {"default": {"lease_ms": 60000}}}`: "the lease is from",
		`{"shards": 64, "epoch": 5, "tables": {"7": {"lease_ms": 1000}}}`:        "no table has its own",
		`{"shards": 64, "epoch": 5, "tables": {"accounts": {"budget": 70}}}`:     "no table is called that",
	} {
		wantNoRestore(t, text, t.TempDir(), "--above-fence 1", want)
	}
}

func TestAPrintedBackupIsRestoredOnlyIfItIsUnchanged(t *testing.T) {
	t.Parallel()
	text := mustRun(t, "backup", "--addr", localtest.Start(t, local.Config{Shards: 4}).Seeds()[0])
	wantNoRestore(t, strings.Replace(text, `"shards": 4`, `"shards": 5`, 1), t.TempDir(), "--above-fence 1", "checksum")
	mustRun(t, "restore", fileWith(t, text), "--above-fence", "1", "--dir", t.TempDir())
}

func TestRestoreMustBeToldOfTheFencesInStorage(t *testing.T) {
	t.Parallel()
	for flags, want := range map[string]string{
		"":                    "give either --above-fence",
		"--skip-epochs 50000": "give either --above-fence",
		"--above-fence 7 --no-storage-keeps-fences": "give either --above-fence",
		"--above-fence 0":  "must be above 0",
		"--above-fence -1": "must be above 0",
	} {
		wantNoRestore(t, goodBackup, t.TempDir(), flags, want)
	}
}

// It is not parallel: a child that another test starts shares this process's claim on a folder for a moment.
func TestARestoreChangesOnlyTheEpochInTheFileAndOnlyIfItSucceeds(t *testing.T) {
	file, dir := fileWith(t, goodBackup), t.TempDir()
	release, err := folder.Claim(dir)
	if err != nil {
		t.Fatal(err)
	}
	wantNoRestore(t, goodBackup, dir, "--above-fence 1", "in use")
	release()

	mustRun(t, "restore", file, "--dir", dir, "--above-fence", "1")
	if after, _ := os.ReadFile(file); !strings.Contains(string(after), `"epoch": 10005`) || !strings.Contains(string(after), "of_a_later_release") {
		t.Errorf("the file is now %s", after)
	}
	wantNoRestore(t, strings.Replace(goodBackup, "50", "60", 1), dir, "--above-fence 1", "already holds another backup")
}

func TestUpGivesARestoredClusterTheBudgetAskedFor(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	mustRun(t, "restore", fileWith(t, goodBackup), "--dir", filepath.Join(dir, "n1"), "--above-fence", "1")
	up := startUp(t, dir, "--nodes", "2", "--budget", "77")
	if tables, owner := up.ask("table"), up.ask("owner", "--table", "1"); !strings.Contains(tables, "77") || !strings.Contains(owner, "epoch 10006") {
		t.Errorf("it has the settings %s, and %s", tables, owner)
	}
}

func TestUpDoesNotPassOverABackupThatNoneOfItsNodesHas(t *testing.T) {
	t.Parallel()
	for _, into := range []string{".", "n1"} {
		dir := t.TempDir()
		mustRun(t, "restore", fileWith(t, goodBackup), "--no-storage-keeps-fences", "--dir", filepath.Join(dir, into))
		localtest.WantMistake(t, "up --nodes 1 --dir "+dir, "is the folder of none of its nodes")
	}
}

func TestABackupIsRestoredFromAPipe(t *testing.T) {
	cmd := exec.Command(localtest.Binary(t), "restore", "/dev/stdin", "--above-fence", "1", "--dir", t.TempDir())
	cmd.Stdin = strings.NewReader(goodBackup)
	if out, err := cmd.CombinedOutput(); err != nil || !strings.Contains(string(out), "cannot note the new epoch") {
		t.Errorf("it ended with %v, and said %q", err, out)
	}
}

func TestABackupIsRestoredAsWindowsSavesIt(t *testing.T) {
	utf16 := "\xff\xfe" + strings.Join(strings.Split(goodBackup, ""), "\x00") + "\x00"
	for _, text := range []string{"\ufeff" + goodBackup, utf16} {
		if out := mustRun(t, "restore", fileWith(t, text), "--above-fence", "1", "--dir", t.TempDir()); !strings.Contains(out, "4 shards, and epochs above 10005") {
			t.Errorf("%q: %s", text, out)
		}
	}
}
