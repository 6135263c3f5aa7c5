// Package console is the web page that shows a cluster. It only reads.
//
// Its files are served as they are written. Scripts build the page from text nodes and never from markup, so a
// label or a key cannot become part of it; the policy below makes the browser refuse them if they ever try.
package console

import (
	"embed"
	"net/http"
	"strings"
)

//go:embed static
var static embed.FS

const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// Handler serves the page at /, and its files under /console/.
func Handler() http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h.Set("Content-Security-Policy", policy)
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Referrer-Policy", "no-referrer")
		h.Set("Cache-Control", "no-cache")
		name, isFile := strings.CutPrefix(r.URL.Path, "/console/")
		if !isFile || name == "" {
			name = "page.html"
		}
		http.ServeFileFS(w, r, static, "static/"+name)
	})
}
