//go:build linux

package main

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"path/filepath"
	"strings"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
)

func (w *world) certs(holder string) string { return filepath.Join(w.dir, "data", "pki", holder) }

// issueCerts makes a CA, and a certificate for each node, each client process and the admin.
func (w *world) issueCerts() {
	issue := func(args ...string) {
		shell("", append([]string{*rowlockBinary, "certs", "--dir", w.certs("")}, args...)...)
	}
	issue("ca")
	issue("admin", "admin")
	for _, h := range w.nodes {
		balancer := strings.TrimSuffix(h.ip, "2") + "1"
		issue("node", h.name, "--host", h.ip+","+balancer)
	}
	if w.sc.etcd {
		issue("node", "etcd", "--host", w.etcd.ip)
	}
	issue("client", "team") // the members of a shared transaction need one name
	for _, h := range w.procs {
		issue("client", h.name)
	}
}

func tlsConfig(dir string) *tls.Config {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(must(os.ReadFile(filepath.Join(dir, "ca.crt"))))
	own := must(tls.LoadX509KeyPair(filepath.Join(dir, "tls.crt"), filepath.Join(dir, "tls.key")))
	return &tls.Config{RootCAs: roots, Certificates: []tls.Certificate{own}}
}

func scheme(secure bool) string {
	if secure {
		return "https://"
	}
	return "http://"
}

func transportCredentials() credentials.TransportCredentials {
	if me.Certs == "" {
		return insecure.NewCredentials()
	}
	return credentials.NewTLS(tlsConfig(me.Certs))
}
