package certs

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// authorityFile holds the CA that signs: its certificate, then its key.
const authorityFile = "ca.key"

const (
	authorityLife = 10 * 365 * 24 * time.Hour
	// A certificate starts early, for machines whose clocks are behind.
	skew = time.Hour
)

// An Authority is a folder with a CA's key, and the bundle to give out with each certificate.
type Authority struct{ Dir string }

// Exists reports whether the CA has been made.
func (a Authority) Exists() bool {
	_, err := os.Stat(filepath.Join(a.Dir, authorityFile))
	return err == nil
}

// Create makes a new CA. It replaces any earlier one as the signer, and joins it in the bundle.
func (a Authority) Create() error {
	bundle, err := os.ReadFile(filepath.Join(a.Dir, BundleFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	cert, key, err := sign(&x509.Certificate{
		Subject: pkix.Name{CommonName: "rowlock CA " + rand.Text()[:8]}, KeyUsage: x509.KeyUsageCertSign,
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}, authorityLife, nil)
	if err != nil {
		return err
	}
	if len(bundle) > 0 && bundle[len(bundle)-1] != '\n' {
		bundle = append(bundle, '\n')
	}
	return write(a.Dir, file{BundleFile, append(bundle, cert...), 0o644}, file{authorityFile, append(cert, key...), 0o600})
}

// Retire leaves only the latest CA in the bundle.
func (a Authority) Retire() error {
	signer, err := a.signer()
	if err != nil {
		return err
	}
	return write(a.Dir, file{BundleFile, encode("CERTIFICATE", signer.Leaf.Raw), 0o644})
}

func (a Authority) signer() (*tls.Certificate, error) {
	path := filepath.Join(a.Dir, authorityFile)
	pair, err := tls.LoadX509KeyPair(path, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf(`there is no CA in %s: make one with "rowlock certs ca"`, a.Dir)
	}
	return &pair, err
}

// Issue fills dir as a Folder for id, or renews it. A node needs the hosts by which others reach it.
func (a Authority) Issue(dir string, id Identity, life time.Duration, hosts ...string) error {
	signer, err := a.signer()
	if err != nil {
		return err
	}
	bundle, err := os.ReadFile(filepath.Join(a.Dir, BundleFile))
	if err != nil {
		return err
	}
	template := &x509.Certificate{
		Subject:  pkix.Name{CommonName: id.Role.CommonName(), OrganizationalUnit: []string{id.Name}},
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}, BasicConstraintsValid: true,
	}
	if id.Role == Node {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else if _, _, err := net.SplitHostPort(host); err == nil {
			return fmt.Errorf("a certificate names a host without its port, not %s", host)
		} else if host == "" || strings.ContainsAny(host, " []:/") {
			return fmt.Errorf("%q is neither a host's name nor an IP address", host)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	cert, key, err := sign(template, life, signer)
	if err != nil {
		return err
	}
	return write(dir, file{BundleFile, bundle, 0o644}, file{KeyFile, key, 0o600}, file{CertFile, cert, 0o644})
}

// sign makes a key and its certificate, which signs itself if signer is nil.
func sign(template *x509.Certificate, life time.Duration, signer *tls.Certificate) (certPEM, keyPEM []byte, err error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader) // browsers take no Ed25519
	if err != nil {
		return nil, nil, err
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-skew), time.Now().Add(life)
	cert, badCert := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
	secret, badKey := x509.MarshalPKCS8PrivateKey(key)
	return encode("CERTIFICATE", cert), encode("PRIVATE KEY", secret), errors.Join(badCert, badKey)
}

func encode(kind string, der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der})
}

type file struct {
	name string
	data []byte
	mode fs.FileMode
}

// write replaces each file whole, since a node may be reading it. A power cut must not lose a key whose certificate is out already.
func write(dir string, files ...file) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	for _, f := range files {
		path := filepath.Join(dir, f.name)
		if err := writeSynced(path+".new", f); err != nil {
			return err
		} else if err := os.Rename(path+".new", path); err != nil {
			return err
		}
	}
	d, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(syncFile(d), d.Close())
}

// syncFile is a variable so that a test can see it called.
var syncFile = (*os.File).Sync

func writeSynced(path string, f file) error {
	out, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, f.mode)
	if err != nil {
		return err
	}
	_, err = out.Write(f.data)
	return errors.Join(err, syncFile(out), out.Close())
}
