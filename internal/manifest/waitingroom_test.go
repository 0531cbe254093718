package manifest

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestOnlyPathsBelowAnExemptOneNeverWait(t *testing.T) {
	room := WaitingRoom{Exempt: []string{"/hooks/", "/robots.txt"}}
	for uri, want := range map[string]bool{
		"/hooks": true, "/hooks/pay?next=/../x": true, "/hooks/a.b/c%20d": true, "/robots.txt?x": true,
		"/": false, "/hooksmith": false, "/buy/../hooks": false, "/buy?/hooks": false, "/hooks;/buy": false,
		"/hooks/../buy": false, "/hooks/%2E%2e/buy": false, "/hooks/..;/buy": false, `/hooks/a\..\..\buy`: false,
		"/hooks/a%2F..%2F..%2Fbuy": false, "/hooks/%252e%252e/buy": false,
	} {
		if room.Exempts(uri) != want {
			t.Errorf("exempt is %v for %s", !want, uri)
		}
	}
}

func TestWaitingRoomsMistakesNameTheirLine(t *testing.T) {
	dir := t.TempDir()
	for name, text := range map[string]string{"ok.html": "{{wait}}", "long.html": strings.Repeat("x", maxRoomPage+1), "latin.html": "\xe9"} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	load := func(line string) (Function, error) {
		if err := os.WriteFile(filepath.Join(dir, FileName), []byte("name: f\nwaiting_room:\n  "+line+"\n"), 0o644); err != nil {
			t.Fatal(err)
		}
		return Load(dir)
	}
	if f, err := load("page: ./ok.html"); err != nil || f.WaitingRoom.Page != "{{wait}}" {
		t.Errorf("got %+v, %v", f.WaitingRoom, err)
	}
	for _, line := range []string{
		"page: none.html", "page: long.html", "page: latin.html", "page: ../ok.html", "page: .",
		"opens: 2030-05-17 10:00", "idle: 0s", "max_active: -1", "exempt: [/]", "exempt: [hooks]", "rate: 5",
	} {
		if _, err := load(line); err == nil || !strings.Contains(err.Error(), ":3: waiting_room.") {
			t.Errorf("%s gives %v", line, err)
		}
	}
}
