package process_test

import (
	"archive/tar"
	"bytes"
	"errors"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/process"
	"github.com/forktree/forktree/internal/runtime/process/archive"
)

// folderOf makes a folder from words such as "file" and "link->target".
func folderOf(t *testing.T, entries string, contents map[string]string) string {
	dir := t.TempDir()
	for entry := range strings.FieldsSeq(entries) {
		name, target, isLink := strings.Cut(filepath.Join(dir, entry), "->")
		err := os.MkdirAll(filepath.Dir(name), 0o755)
		if isLink {
			err = errors.Join(err, os.Symlink(target, name))
		} else {
			err = errors.Join(err, os.WriteFile(name, nil, 0o644))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	for name, text := range contents {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	return dir
}

// filesIn lists all but the folders and the ignore files of an archive, which must unpack.
func filesIn(t *testing.T, packed []byte) string {
	root := must(os.OpenRoot(t.TempDir()))
	defer root.Close()
	if err := archive.Unpack(bytes.NewReader(packed), root, -1); err != nil {
		t.Fatal(err)
	}
	var names []string
	for in := tar.NewReader(bytes.NewReader(packed)); ; {
		header, err := in.Next()
		if err == io.EOF {
			return strings.Join(names, " ")
		} else if err != nil {
			t.Fatal(err)
		}
		if header.Typeflag != tar.TypeDir && !strings.HasSuffix(header.Name, "ignore") {
			names = append(names, header.Name)
		}
	}
}

func TestWhatShips(t *testing.T) {
	for name, c := range map[string]struct {
		files, docker, forktree, build, command, ship string
		want, said, refused                           string
	}{
		"git at any depth": {files: "a .git/HEAD lib/.git lib/b x/.git/HEAD", forktree: "!.git", want: "a lib/b"},
		"dockerignore":     {files: "a .env logs/1", docker: ".env\n/logs/", want: "a", said: ".dockerignore says: .env, logs."},
		"ours wins":        {files: "a b", docker: "a", forktree: "b", want: "a"},
		"BOM and CRLF":     {files: "a b .env", docker: "\ufeff.env\r\n# a\r\nb \r\n", want: "a"},
		"UTF-16":           {files: "a b", docker: "\xff\xfeb\x00\r\x00\n\x00", want: "a"},
		"exceptions":       {files: "a d/e/keep d/e/no f/g/h.js", docker: "*\n!d/*/keep\n!**/*.js", want: "d/e/keep f/g/h.js"},
		"bad pattern":      {files: "a", docker: "a[", refused: `.dockerignore: "a[" is not a pattern`},
		"ship":             {files: "a node_modules/b", docker: "node_modules", ship: "./node_modules/", want: "a node_modules/b"},

		"dotenvs":          {files: ".env .env.local api/.env.production", refused: "ship: [.env, .env.local, api/.env.production]"},
		"other dotenvs":    {files: ".envrc a/prod.env example.env next-env.d.ts", refused: "ship: [.envrc, a/prod.env]"},
		"others named":     {files: ".envrc a/prod.env", ship: "a/prod.env", docker: ".envrc", want: "a/prod.env"},
		"dotenv below":     {files: ".env api/.env", docker: ".env", refused: `put the line "api/.env" in`},
		"dotenv by folder": {files: "api/.env", docker: "*\n!api", refused: "api/.env may hold secrets"},
		"dotenv excepted":  {files: ".env api/.env", forktree: "**/.env\n!.env", want: ".env"},
		"dotenv named":     {files: ".env.a .env.b", ship: ".env.*", want: ".env.a .env.b"},
		"another named":    {files: ".env .env.local", ship: ".env", refused: "ship: [.env.local]"},
		"editors' copies": {
			files: ".env .env~ #.env# .env2 .ENV", docker: ".env", refused: `ship: ["#.env#", .ENV, .env2, .env~]`,
		},
		"line is no comment":  {files: "#.env#", refused: `put the line "/#.env#" in`},
		"copy ignored":        {files: "a #.env#", docker: "/#.env#", want: "a"},
		"filled-in template":  {files: ".env.dist .env.dist.local", refused: "ship: [.env.dist.local]"},
		"folders of dotenvs":  {files: ".envs/.production/.django a/.env/prod", refused: "ship: [.envs, a/.env]"},
		"folder named":        {files: ".envs/prod", ship: ".envs", want: ".envs/prod"},
		"one of a folder":     {files: ".envs/prod .envs/local", docker: ".envs\n!.envs/local", want: ".envs/local"},
		"app called vendor":   {files: "apps/vendor/.env vendor/acme/a/.env", refused: "ship: [apps/vendor/.env]"},
		"in a shipped folder": {files: "dist/a dist/.env", docker: "dist\n**/.env", ship: "dist", want: "dist/a", said: "says: dist/.env."},
		"link to no rules":    {files: "key .forktreeignore->../gone", refused: ".forktreeignore: no such file"},
		"no dotenvs": {
			files: ".env/bin/python .env.example .env.local.sample .environment node_modules/a/.env",
			want:  ".env/bin/python .env.example .env.local.sample .environment node_modules/a/.env",
		},

		"built": {
			files: "a dist/old .env .git/HEAD", docker: "dist\n.env", command: "node dist/new", want: "a dist/new version",
			build: "test ! -e .env; mkdir dist dist/.git; touch dist/new dist/.git/HEAD; cp .git/HEAD version", said: "says: .env.",
		},
		"built dotenv":       {files: "a", build: "touch .env", refused: "have the build, which made it, remove it"},
		"built dotenv named": {files: "a", build: "touch .env", ship: ".env", want: ".env a"},
		"build lacks a file": {files: "a", docker: "a", build: "cat a", refused: "ran without a, which .dockerignore lists"},

		"command lacks a file": {files: "dist/a.js", docker: "dist", command: "node ./dist/a.js", refused: "the command needs dist/a.js"},
		"build makes another": {
			files: "dist/a.js", docker: "dist", build: "mkdir dist", command: "node /app/dist/a.js", refused: "the command needs dist/a.js",
		},
		"a word is no file": {files: "a node/b", docker: "*\n!a", command: "node a .", want: "a"},
		"link lacks a file": {files: "data/a b->data/a", docker: "data", refused: "the link b needs data/a"},
		"ignored link":      {files: "a venv/python->" + t.TempDir(), docker: "venv", want: "a"},
	} {
		t.Run(name, func(t *testing.T) {
			contents := map[string]string{}
			for name, text := range map[string]string{".dockerignore": c.docker, ".forktreeignore": c.forktree} {
				if text != "" {
					contents[name] = text
				}
			}
			var fn manifest.Function
			fn.Build, fn.Command, fn.Ship = c.build, strings.Fields(c.command), strings.Fields(c.ship)
			var said strings.Builder
			packed, err := process.BuildAloud(t.Context(), folderOf(t, c.files, contents), fn, &said)
			if (err != nil) != (c.refused != "") || err != nil && !strings.Contains(err.Error(), c.refused) {
				t.Fatalf("got the error %v; want %q", err, c.refused)
			}
			if got := filesIn(t, packed); got != c.want || !strings.Contains(said.String(), c.said) {
				t.Errorf("shipped %q and said %q; want %q and %q", got, said.String(), c.want, c.said)
			}
		})
	}
}

func TestAnImagesBuildSeesTheWholeFolder(t *testing.T) {
	var fn manifest.Function
	fn.Image, fn.Build = "./image.tar", "tar cf image.tar Dockerfile"
	packed, err := process.Build(t.Context(), folderOf(t, "Dockerfile .env", map[string]string{".dockerignore": "Dockerfile"}), fn)
	if err != nil || filesIn(t, packed) != "Dockerfile" {
		t.Fatal(err)
	}
}

func TestSecretsStopADeployAndBuiltOutputDoesNot(t *testing.T) {
	const (
		key   = "-----BEGIN OPENSSH PRIVATE KEY-----\nb3BlbnNzaC1rZXk=\n-----END OPENSSH PRIVATE KEY-----\n"
		token = "//registry.example.com/:_authToken=npm_4f9a1c\n"
		login = `{"user": "shop", "password": "tr0ub4dor"}`
	)
	type files = map[string]string
	for name, c := range map[string]struct {
		files                      files
		build, ship, refused, said string
	}{
		"proof": {
			files:   files{"id_rsa": "", "id_rsa.pub": "", "tls/site.pem": key, "gcp.json": `{"k": "-----BEGIN PRIVATE KEY-----\nMII"}`},
			refused: "ship: [gcp.json, id_rsa, tls/site.pem]",
		},
		"name and contents": {files: files{".npmrc": token, "credentials.json": login}, refused: "ship: [.npmrc, credentials.json]"},
		"name and git": {
			files:   files{".gitignore": "credentials.json\n/config/*.key\nsecrets/", "a/credentials.json": "{}", "config/master.key": "0f", "secrets/db": ""},
			refused: "ship: [a/credentials.json, config/master.key, secrets]",
		},
		"git and contents": {
			files:   files{"api/.gitignore": "local_*.py\nconfig.json", "api/config.json": login, "api/local_db.py": `URL = "pg://a:b@db"`, "config.json": login},
			refused: "ship: [api/config.json, api/local_db.py]",
		},
		"BOM and CRLF": {
			files:   files{".gitignore": "\ufeffa.json \r\n# b\r\n", "a.json": login, "k": "\ufeff" + key, ".npmrc": "\ufeff_auth=c2hvcA==\r\nfund=false\r\n"},
			refused: "ship: [.npmrc, a.json, k]",
		},
		"folder shows no thought":  {files: files{"tls/k": key}, ship: "tls", refused: "ship: [tls/k]"},
		"wildcard shows none":      {files: files{".dockerignore": "*\n!*.json", "credentials.json": login}, refused: "ship: [credentials.json]"},
		"named":                    {files: files{".gitignore": "secrets", "tls/a.key": key, "secrets/k": key}, ship: "tls/*.key secrets"},
		"ignored":                  {files: files{".forktreeignore": "id_rsa", "id_rsa": key}},
		"only the build needs it":  {files: files{".npmrc": token}, build: "rm .npmrc"},
		"the build leaves it":      {files: files{".npmrc": token}, build: "true", refused: "have the build remove it"},
		"the build makes it":       {build: "touch .netrc", refused: "have the build, which made it, remove it"},
		"git's exception":          {files: files{".gitignore": "*.json\n!token.json\n[", "token.json": "{}"}},
		"settings with no secret":  {files: files{".gitignore": ".npmrc", ".npmrc": "_authToken=${NPM_TOKEN}", "secrets.example.json": login}},
		"packages and tests' keys": {files: files{"node_modules/a/id_rsa": key, "test/tls.key": key, "jwt.js": "const k = `\n" + key + "`"}},
		"built output": {
			files: files{
				".gitignore": "node_modules/\n/dist/*\n*.css\nserver", "node_modules/a/b.js": "", "server": "\x00" + login,
				"dist/password.js": login, "dist/keys.json": "{}", "key.css": "", "src/credentials.js": login,
			},
			said: "git ignores it: dist, key.css, node_modules, server.",
		},
	} {
		t.Run(name, func(t *testing.T) {
			var fn manifest.Function
			fn.Build, fn.Ship = c.build, strings.Fields(c.ship)
			var said strings.Builder
			dir := folderOf(t, strings.Join(slices.Collect(maps.Keys(c.files)), " "), c.files)
			_, err := process.BuildAloud(t.Context(), dir, fn, &said)
			if (err != nil) != (c.refused != "") || err != nil && !strings.Contains(err.Error(), c.refused) || !strings.Contains(said.String(), c.said) {
				t.Errorf("got the error %v, and it said %q; want %q and %q", err, said.String(), c.refused, c.said)
			}
		})
	}
}

func TestTheRepositorysGitignoreCountsInAFolderBelow(t *testing.T) {
	top := folderOf(t, ".git/HEAD .gitignore apps/shop/token.txt", map[string]string{".gitignore": "apps/*/token.txt"})
	if _, err := process.Build(t.Context(), filepath.Join(top, "apps/shop"), manifest.Function{}); err == nil || !strings.Contains(err.Error(), "ship: [token.txt]") {
		t.Errorf("got the error %v", err)
	}
}
