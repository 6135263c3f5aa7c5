package certs

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"
)

// The files of a Folder, named as in a Kubernetes TLS secret.
const (
	BundleFile = "ca.crt" // every CA to trust
	CertFile   = "tls.crt"
	KeyFile    = "tls.key"
)

// recheck is how often a Folder that is in use looks at its files. A storm of handshakes then reads them only once.
const recheck = time.Second

// A Folder is one holder's certificate, key and CA bundle. It follows its files, and keeps
// the last good ones while they are missing or do not fit together. It starts no goroutine.
type Folder struct {
	Dir string
	log *slog.Logger

	mu      sync.Mutex
	checked time.Time
	seen    files // good or not
	refused bool  // those are tried again, for they may only be ahead of this machine's clock
	current *contents
	hosts   []string
	mirror  *mirror // nil until Paths is called
}

type files struct{ bundle, cert, key string }

type contents struct {
	files
	pair  tls.Certificate
	roots *x509.CertPool
}

// Load reads a folder. log, unless nil, is told whenever it changes, and if its key is Exposed.
func Load(dir string, log *slog.Logger) (*Folder, error) {
	if log == nil {
		log = slog.New(slog.DiscardHandler)
	}
	f := &Folder{Dir: dir, log: log, checked: time.Now()}
	var err error
	if f.seen, err = readFiles(dir); err == nil {
		f.current, err = f.seen.parse(Client)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot use the certificates in %s: %w", dir, err)
	}
	f.warnIfExposed()
	return f, nil
}

// Exposed says what is wrong if every user of the machine may read a key in dir, which is a Folder's or an Authority's.
func Exposed(dir string) error {
	for _, name := range []string{KeyFile, authorityFile} {
		path := filepath.Join(dir, name)
		if info, err := os.Stat(path); dir != "" && err == nil && info.Mode()&0o004 != 0 {
			return fmt.Errorf("anyone on this machine can read the key %s: chmod o-r it", path)
		}
	}
	return nil
}

func (f *Folder) warnIfExposed() {
	if err := Exposed(f.Dir); err != nil {
		f.log.Warn(err.Error())
	}
}

func readFiles(dir string) (f files, err error) {
	read := func(name string) string {
		data, failure := os.ReadFile(filepath.Join(dir, name))
		if err == nil {
			err = failure
		}
		return string(data)
	}
	f = files{read(BundleFile), read(CertFile), read(KeyFile)}
	return f, err
}

func (f files) parse(least Role) (_ *contents, err error) {
	c := &contents{files: f, roots: x509.NewCertPool()}
	if !c.roots.AppendCertsFromPEM([]byte(f.bundle)) {
		return nil, errors.New(BundleFile + " holds no certificate")
	}
	if c.pair, err = tls.X509KeyPair([]byte(f.cert), []byte(f.key)); err != nil {
		return nil, err
	}
	if IdentityOf(c.pair.Leaf).Role < least {
		return nil, fmt.Errorf("%s has the common name %q, and not %q", CertFile, c.pair.Leaf.Subject.CommonName, least.CommonName())
	}
	return c, c.verify(x509.ExtKeyUsageClientAuth)
}

func (c *contents) verify(usage x509.ExtKeyUsage) error {
	between := x509.NewCertPool()
	between.AppendCertsFromPEM([]byte(c.cert))
	_, err := c.pair.Leaf.Verify(x509.VerifyOptions{Roots: c.roots, Intermediates: between, KeyUsages: []x509.ExtKeyUsage{usage}})
	return err
}

func (f *Folder) contents() *contents {
	// A handshake must not queue behind a slow disk, so the files are read without the mutex.
	f.mu.Lock()
	current, due := f.current, time.Since(f.checked) >= recheck
	if due {
		f.checked = time.Now()
	}
	f.mu.Unlock()
	if !due {
		return current
	}
	found, err := readFiles(f.Dir)
	f.mu.Lock()
	defer f.mu.Unlock()
	changed := found != f.seen
	if !changed && !f.refused {
		return f.current
	}
	var next *contents
	f.seen = found
	if err == nil {
		next, err = found.parse(IdentityOf(f.current.pair.Leaf).Role)
	}
	if err == nil {
		err = f.checkHosts(next)
	}
	f.refused = err != nil
	if f.refused && changed {
		f.log.Warn("keeping the certificates in use: the new ones are no good", "dir", f.Dir, "why", err)
	} else if !f.refused {
		f.current = next
		if f.mirror != nil {
			if err := f.mirror.set(next.files); err != nil {
				f.log.Warn("etcd keeps the earlier certificates", "why", err)
			}
		}
		f.log.Info("reloaded the certificates", "dir", f.Dir, "expires", next.pair.Leaf.NotAfter)
		f.warnIfExposed()
	}
	return f.current
}

// Serve checks that the certificate is for a host. None that is not will replace it.
func (f *Folder) Serve(host string) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.hosts = append(f.hosts, host)
	return f.checkHosts(f.current)
}

func (f *Folder) checkHosts(c *contents) error {
	for _, host := range f.hosts {
		if c.pair.Leaf.VerifyHostname(host) != nil {
			return fmt.Errorf("the certificate in %s is not for %s: issue it with --host %[2]s", f.Dir, host)
		} else if err := c.verify(x509.ExtKeyUsageServerAuth); err != nil {
			return fmt.Errorf("the certificate in %s is not for server auth: %w", f.Dir, err)
		}
	}
	return nil
}

// Leaf returns the certificate in use.
func (f *Folder) Leaf() *x509.Certificate { return f.contents().pair.Leaf }

// Bundle returns the text of the CA bundle in use.
func (f *Folder) Bundle() string { return f.contents().bundle }

// Paths names files with the certificates in use, for etcd, which takes nothing else and reads them at every handshake.
// They follow the folder for as long as the Folder is used. Where they cannot be kept in memory, they are the folder's own.
func (f *Folder) Paths() (bundle, cert, key string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.mirror == nil {
		var err error
		if f.mirror, err = newMirror(f.current.files); err != nil {
			f.log.Warn("etcd reads the certificates from their folder, and fails while they do not fit together", "why", err)
			return filepath.Join(f.Dir, BundleFile), filepath.Join(f.Dir, CertFile), filepath.Join(f.Dir, KeyFile)
		}
	}
	return f.mirror.paths()
}

// Listening returns the configuration for a connection, accepted now, to a port that is open to the given role and those above it.
func (f *Folder) Listening(least Role, protocols ...string) *tls.Config {
	c := f.contents()
	return &tls.Config{
		MinVersion: tls.VersionTLS13, NextProtos: protocols, Certificates: []tls.Certificate{c.pair},
		ClientAuth: tls.RequireAndVerifyClientCert, ClientCAs: c.roots, VerifyConnection: require(least),
		SessionTicketsDisabled: true, // every connection faces the present bundle
	}
}

// Dialling returns the configuration for a connection to a node, made now. The caller sets its ServerName.
func (f *Folder) Dialling() *tls.Config {
	c := f.contents()
	return &tls.Config{
		MinVersion: tls.VersionTLS13, RootCAs: c.roots, VerifyConnection: require(Node),
		DynamicRecordSizingDisabled: true, // each record is a packet, and half a message is of no use
		// Unlike Certificates, this presents it to a node that asks for another CA, which then says what is wrong.
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &c.pair, nil },
	}
}
