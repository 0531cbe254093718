// Package web is the dashboard: one page, with no build step and nothing
// fetched from elsewhere, that polls /dashboard/status (api.Overview).
package web

import (
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"strings"
)

var (
	//go:embed page.html
	markup string
	//go:embed page.css
	style string
	// The scripts share one scope, and are joined in the order of their names.
	//go:embed script/*.js
	scripts embed.FS
)

// Handler serves the page. The caller checks who is asking.
func Handler() http.Handler {
	var script string
	names, _ := fs.Glob(scripts, "script/*") // neither can fail for embedded files
	for _, name := range names {
		text, _ := scripts.ReadFile(name)
		script += string(text)
	}
	page := strings.NewReplacer("/* page.css */", style, "/* script */", script).Replace(markup)
	policy := fmt.Sprintf("default-src 'none'; connect-src 'self'; img-src data:; style-src %s; script-src %s; frame-ancestors 'none'",
		hashSource(style), hashSource(script))
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("Referrer-Policy", "no-referrer")
		w.Header().Set("Cache-Control", "no-store")
		io.WriteString(w, page)
	})
}

func hashSource(inline string) string {
	sum := sha256.Sum256([]byte(inline))
	return "'sha256-" + base64.StdEncoding.EncodeToString(sum[:]) + "'"
}
