package wasm_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/wasm"
)

func TestEmbeddedFilesObeyTheIgnoreFiles(t *testing.T) {
	t.Parallel()
	const mark = "the content of "
	embedded := []string{"fn/static/index.html", "fn/static/.env", "fn/static/key.pem", "assets/files/logo", "assets/files/.envs/live"}
	repository, _ := filepath.Abs("../../..")
	project := map[string]string{
		"go.mod":           "module shop\ngo 1.26.8\nrequire github.com/forktree/forktree v0.0.0\nreplace github.com/forktree/forktree => " + repository,
		"assets/assets.go": "package assets\nimport \"embed\"\n//go:embed all:files\nvar Files embed.FS",
		"fn/main.go": `package main
			import ("embed"; "net/http"; "shop/assets"; "github.com/forktree/forktree/sdk")
			//go:embed static/*
			var static embed.FS
			func init() {
				http.Handle("/static/", http.FileServerFS(static))
				http.Handle("/files/", http.FileServerFS(assets.Files))
				sdk.Handle(http.DefaultServeMux)
			}
			func main() {}`,
	}
	for name, c := range map[string]struct {
		own, modules string // the ignore files
		gitignore    string
		ship         []string
		ships, err   string
	}{
		"no ignore file":     {modules: "**/.envs", err: "static/.env may hold secrets"},
		"in another package": {own: "**/.env", err: "assets/files/.envs may hold secrets"},
		"ignored":            {own: "**/.env\n**/*.pem", modules: "**/.envs", ships: "index.html logo"},
		"asked for":          {own: "**/.env\n**/*.pem", modules: "**/.envs", ship: []string{"static/.env"}, ships: "index.html .env logo"},
		"a key":              {own: "**/.env", modules: "**/.envs", gitignore: "*.pem", err: "static/key.pem may hold secrets"},
		"all ignored":        {own: "static", modules: "**/.envs", err: "The build ran without static/.env, static/index.html"},
	} {
		t.Run(name, func(t *testing.T) {
			tree := fstest.MapFS{"fn/.forktreeignore": {Data: []byte(c.own)}, ".dockerignore": {Data: []byte(c.modules)}}
			tree["fn/.gitignore"] = &fstest.MapFile{Data: []byte(c.gitignore)}
			for file, content := range project {
				tree[file] = &fstest.MapFile{Data: []byte(content)}
			}
			for _, file := range embedded {
				tree[file] = &fstest.MapFile{Data: []byte(mark + file)}
			}
			root, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
			if err := os.CopyFS(root, tree); err != nil {
				t.Fatal(err)
			}
			if err := os.Symlink(root, link); err != nil {
				t.Fatal(err)
			}
			fn := manifest.New("shop")
			fn.Ship = c.ship
			var notes strings.Builder
			module, err := wasm.BuildAloud(t.Context(), filepath.Join(link, "fn"), fn, &notes)
			if c.err != "" || err != nil {
				if c.err == "" || err == nil || !strings.Contains(err.Error(), c.err) {
					t.Fatalf("got %v, want %q", err, c.err)
				}
				return
			}
			var shipped []string
			for _, file := range embedded {
				if bytes.Contains(module, []byte(mark+file)) {
					shipped = append(shipped, filepath.Base(file))
				}
			}
			if got := strings.Join(shipped, " "); got != c.ships || !strings.Contains(notes.String(), "static/key.pem") {
				t.Errorf("shipped %s, want %s, and said %q", got, c.ships, &notes)
			}
		})
	}
}
