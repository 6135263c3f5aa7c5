package access

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"rowlock/internal/net/certs"
)

func passes(secure bool, r *http.Request) (passed bool) {
	cfg := Config{Secure: secure, Named: func(host string) bool { return host == "n1.example" }, Log: slog.New(slog.DiscardHandler)}
	Guard(cfg, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { passed = true })).ServeHTTP(httptest.NewRecorder(), r)
	return passed
}

func TestWhatIsNotListedIsClosed(t *testing.T) {
	for _, path := range []string{"/v1/added-later", "/healthz/../v1/backup", "/healthz/", "/console/../v1/node/report/all", "/rowlock.v2.Locks/Begin"} {
		for _, method := range []string{http.MethodGet, http.MethodPost} {
			r := httptest.NewRequest(method, "https://127.0.0.1"+path, nil)
			r.TLS = &tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{{Subject: pkix.Name{CommonName: certs.Admin.CommonName()}}}}}
			if passes(true, r) {
				t.Errorf("an admin may %s %s", method, path)
			}
		}
	}
}

func TestOtherOriginsAreRefused(t *testing.T) {
	for request, want := range map[string]bool{
		"GET http://127.0.0.1:7401/v1/locks":                                               true,
		"GET http://[::1]:7401/v1/locks":                                                   true,
		"GET http://N1.example/v1/locks Sec-Fetch-Site=same-origin":                        true,
		"POST http://localhost:7401/v1/kill Origin=http://localhost:7401":                  true,
		"GET http://localhost/ Sec-Fetch-Site=cross-site Sec-Fetch-Dest=document":          true,
		"GET http://any.example/v1/status Sec-Rowlock-Program=1":                           true,
		"GET http://localhost/ Sec-Fetch-Site=cross-site Sec-Fetch-Dest=iframe":            false,
		"GET http://localhost/v1/backup Sec-Fetch-Site=cross-site Sec-Fetch-Dest=document": false,
		"GET http://localhost/debug/pprof/profile Sec-Fetch-Site=same-site":                false,
		"POST http://localhost:7401/rowlock.v1.Locks/Begin Origin=http://localhost:8080":   false,
		"POST http://localhost:7401/v1/kill Origin=null":                                   false,
		// Without TLS, and except at localhost, a browser says nothing of where a GET comes from.
		"GET http://n1.example/debug/pprof/profile User-Agent=Mozilla/5.0":           false,
		"HEAD http://10.0.0.1/v1/backup User-Agent=Mozilla/5.0":                      false,
		"GET http://n1.example/ User-Agent=Mozilla/5.0":                              true,
		"GET http://n1.example/console/main.js User-Agent=Mozilla/5.0":               true,
		"GET http://n1.example/v1/overview User-Agent=Mozilla/5.0 Rowlock-Console=1": true,
		"POST http://n1.example/rowlock.v1.Locks/Begin User-Agent=Mozilla/5.0":       true, // no browser: it would send an Origin
		// DNS rebinding: to the browser these are the same origin.
		"GET http://evil.example:7401/v1/locks":                                 false,
		"GET http://localhost.evil.example/v1/locks":                            false,
		"POST http://evil.example:7401/v1/kill Origin=http://evil.example:7401": false,
	} {
		words := strings.Fields(request)
		r := httptest.NewRequest(words[0], words[1], nil)
		for _, header := range words[2:] {
			name, value, _ := strings.Cut(header, "=")
			r.Header.Set(name, value)
		}
		if got := passes(false, r); got != want {
			t.Errorf("%s: passed is %v", request, got)
		}
	}
}

// Only a connection's first request is checked there, so one that may link to the console would clear the way for any other.
func TestNoBrowserPassesAtEtcdsPorts(t *testing.T) {
	for _, path := range []string{"/", "/version", "/console/"} {
		r := httptest.NewRequest(http.MethodGet, "http://10.0.0.1:7403"+path, nil)
		if (Config{}).Foreign(r) {
			t.Errorf("a program may not GET %s", path)
		}
		if r.Header.Set("User-Agent", "Mozilla/5.0"); !(Config{}).Foreign(r) {
			t.Errorf("a browser may GET %s", path)
		}
	}
}
