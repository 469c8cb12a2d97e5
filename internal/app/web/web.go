// Package web is the page that every peer serves to its member: static files that call the HTTP API.
package web

import (
	"embed"
	"io/fs"
	"net/http"
	"path"
)

//go:embed static
var files embed.FS

// contentTypes is fixed here because the system's own table can be wrong: some Windows machines
// call scripts plain text, and a browser then refuses to run them.
var contentTypes = map[string]string{
	".html": "text/html; charset=utf-8",
	".css":  "text/css; charset=utf-8",
	".js":   "text/javascript; charset=utf-8",
	".svg":  "image/svg+xml",
}

// Handler serves the page's files. It is meant for httpapi.Config.Page, which adds the content
// security policy.
func Handler() http.Handler { return http.HandlerFunc(serve) }

func serve(w http.ResponseWriter, r *http.Request) {
	name := "static" + r.URL.Path
	if r.URL.Path == "/" {
		name += "index.html"
	}
	content, err := fs.ReadFile(files, name)
	if err != nil {
		http.NotFound(w, r)
		return
	}
	w.Header().Set("Content-Type", contentTypes[path.Ext(name)])
	// After an upgrade, old modules must not mix with new ones.
	w.Header().Set("Cache-Control", "no-cache")
	_, _ = w.Write(content) // fails only when the browser has gone
}
