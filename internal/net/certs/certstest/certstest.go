// Package certstest makes certificates for tests.
package certstest

import (
	"crypto/tls"
	"path/filepath"
	"testing"
	"time"

	"rowlock/internal/net/certs"
)

// NewAuthority makes a CA that lasts as long as the test.
func NewAuthority(t testing.TB) certs.Authority {
	t.Helper()
	ca := certs.Authority{Dir: t.TempDir()}
	if err := ca.Create(); err != nil {
		t.Fatal(err)
	}
	return ca
}

// Issue returns a new folder with a certificate for 127.0.0.1. With a negative life it has expired.
func Issue(t testing.TB, ca certs.Authority, role certs.Role, life time.Duration) string {
	t.Helper()
	dir := t.TempDir()
	if err := ca.Issue(dir, certs.Identity{Role: role, Name: filepath.Base(dir)}, life, "127.0.0.1"); err != nil {
		t.Fatal(err)
	}
	return dir
}

// Load is certs.Load.
func Load(t testing.TB, dir string) *certs.Folder {
	t.Helper()
	folder, err := certs.Load(dir, nil)
	if err != nil {
		t.Fatal(err)
	}
	return folder
}

// Presenting returns a configuration that checks nothing, and presents whatever is in dir, or nothing if that is empty.
func Presenting(t testing.TB, dir string) *tls.Config {
	t.Helper()
	var pair tls.Certificate
	config := &tls.Config{InsecureSkipVerify: true, GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &pair, nil }}
	if dir != "" {
		var err error
		if pair, err = tls.LoadX509KeyPair(filepath.Join(dir, certs.CertFile), filepath.Join(dir, certs.KeyFile)); err != nil {
			t.Fatal(err)
		}
		config.Certificates = []tls.Certificate{pair}
	}
	return config
}
