package certs_test

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"rowlock/internal/net/certs"
	"rowlock/internal/net/certs/certstest"
)

// Many CAs start a certificate at the instant of its issue, so a machine whose clock is a little behind finds it not yet valid.
func TestARenewedCertificateIsTakenUpOnceItIsValid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		check := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		ca := certstest.NewAuthority(t)
		dir := certstest.Issue(t, ca, certs.Node, time.Hour)
		folder := certstest.Load(t, dir)
		signer, err := tls.LoadX509KeyPair(filepath.Join(ca.Dir, "ca.key"), filepath.Join(ca.Dir, "ca.key"))
		check(err)

		renewed := *folder.Leaf()
		renewed.NotBefore, renewed.NotAfter = time.Now().Add(4*time.Second), time.Now().Add(90*24*time.Hour)
		der, err := x509.CreateCertificate(rand.Reader, &renewed, signer.Leaf, renewed.PublicKey, signer.PrivateKey)
		check(err)
		check(os.WriteFile(filepath.Join(dir, certs.CertFile), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), 0o644))

		for _, valid := range []bool{false, true} {
			time.Sleep(3 * time.Second)
			if inUse := folder.Leaf().NotAfter.Equal(renewed.NotAfter); inUse != valid {
				t.Fatalf("the renewed certificate is valid: %t, and in use: %t", valid, inUse)
			}
		}
	})
}

func TestACertificateForAnotherHostIsNotTakenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ca := certstest.NewAuthority(t)
		dir := certstest.Issue(t, ca, certs.Node, time.Hour)
		folder := certstest.Load(t, dir)
		if err := folder.Serve("127.0.0.1"); err != nil {
			t.Fatal(err)
		}
		for _, host := range []string{"127.0.0.2", "127.0.0.1"} {
			if err := ca.Issue(dir, certs.Identity{Role: certs.Node, Name: "next"}, time.Hour, host); err != nil {
				t.Fatal(err)
			}
			time.Sleep(3 * time.Second)
			if inUse := certs.IdentityOf(folder.Leaf()).Name == "next"; inUse != (host == "127.0.0.1") {
				t.Errorf("the certificate for %s is in use: %t", host, inUse)
			}
		}
	})
}

func TestACertificateWithoutServerAuthServesNoHost(t *testing.T) {
	ca := certstest.NewAuthority(t)
	dir := t.TempDir()
	if err := ca.Issue(dir, certs.Identity{Role: certs.Client, Name: "c"}, time.Hour, "127.0.0.1"); err != nil {
		t.Fatal(err)
	}
	if err := certstest.Load(t, dir).Serve("127.0.0.1"); err == nil || !strings.Contains(err.Error(), "server auth") {
		t.Errorf("got %v", err)
	}
}
