package certs_test

import (
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/tlsutil"

	"rowlock/internal/net/certs"
	"rowlock/internal/net/certs/certstest"
)

func TestEtcdTrustsTheSameCAsThoughTheBundleAlsoHasACRL(t *testing.T) {
	dir := certstest.Issue(t, certstest.NewAuthority(t), certs.Node, time.Hour)
	crl := pem.EncodeToMemory(&pem.Block{Type: "X509 CRL", Bytes: []byte("revoked")})
	if err := os.WriteFile(filepath.Join(dir, certs.BundleFile), append(crl, certstest.Load(t, dir).Bundle()...), 0o600); err != nil {
		t.Fatal(err)
	}
	folder := certstest.Load(t, dir)
	bundle, _, _ := folder.Paths()
	if roots, err := tlsutil.NewCertPool([]string{bundle}); err != nil || !roots.Equal(folder.Dialling().RootCAs) {
		t.Errorf("etcd reads other CAs, or none: %v", err)
	}
}
