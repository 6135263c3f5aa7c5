package main

import (
	"os/exec"
	"path/filepath"
	"testing"

	"rowlock/internal/folder"
	"rowlock/lab/local/localtest"
)

// Two at once could leave the key of one beside the certificate of the other.
func TestOnlyOneCommandAtATimeChangesACA(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	release, err := folder.Claim(dir)
	if err != nil {
		t.Fatal(err)
	}
	localtest.WantMistake(t, "certs ca --dir "+dir, "in use by another rowlock process")
	release()
	mustRun(t, "certs", "ca", "--dir", dir)
}

func TestANodesCertificateIsIssuedOnlyForHostsThatCanMatch(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "pki")
	mustRun(t, "certs", "ca", "--dir", dir)
	for _, hosts := range []string{"", "[::1]", "a b", "a,,b"} {
		if out, err := exec.Command(localtest.Binary(t), "certs", "node", "n1", "--dir", dir, "--host", hosts).CombinedOutput(); err == nil {
			t.Errorf("with the hosts %q: %s", hosts, out)
		}
	}
	mustRun(t, "certs", "node", "n1", "--dir", dir, "--host", "::1, 10.0.0.1,n1.example.com,*.rowlock.svc,db_1")
}
