package manifest

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"
	"unicode/utf8"

	"go.yaml.in/yaml/v3"
)

const (
	defaultPassIdle = 5 * time.Minute
	maxPassIdle     = 24 * time.Hour
	maxRoomPage     = 32 << 10
	maxBuyers       = 100_000_000
)

// A WaitingRoom makes the buyers that a function cannot serve wait in order of arrival.
type WaitingRoom struct {
	// With it 99% of the excess is admitted in order, and a buyer who is in is not thrown out. It is off because it sets a cookie,
	// and serves no client that drops cookies while others wait. Turn it on for a sale. See journal/decisions/waiting-room.md.
	On bool `json:"on,omitempty"`

	Opens     time.Time     `json:"opens,omitzero"`       // those who come before it wait, and are shuffled
	Idle      time.Duration `json:"idle,omitempty"`       // after which a pass ends
	MaxActive int           `json:"max_active,omitempty"` // buyers with a pass; 0 is no limit
	MaxRate   int           `json:"max_rate,omitempty"`   // buyers admitted in a minute; 0 is no limit
	Exempt    []string      `json:"exempt,omitempty"`     // paths that never wait, with all below them
	PageFile  string        `json:"page_file,omitempty"`
	Page      string        `json:"page,omitempty"` // that file's text
}

// DefaultWaitingRoom is that of `waiting_room: true`.
var DefaultWaitingRoom = WaitingRoom{On: true, Idle: defaultPassIdle}

// Exempts reports whether a request never waits. A URI that routers may read in different ways does.
func (r *WaitingRoom) Exempts(uri string) bool {
	for _, exempt := range r.Exempt {
		exempt = strings.TrimSuffix(exempt, "/")
		if rest, ok := strings.CutPrefix(uri, exempt); ok && (rest == "" || rest[0] == '/' || rest[0] == '?') {
			path, _, _ := strings.Cut(uri, "?")
			return !climbs(path)
		}
	}
	return false
}

// climbs reports whether a path may lead out of the folder in which it begins, however often it is unescaped.
func climbs(path string) bool {
	if !strings.ContainsAny(path, ".%") {
		return false
	}
	path = strings.ReplaceAll(strings.ToLower(path), "%2e", ".")
	return strings.Contains(path, "%25") || strings.Contains(path, "/..") || strings.Contains(path, `\..`) ||
		strings.Contains(path, "%2f..") || strings.Contains(path, "%5c..")
}

func (f Function) validateWaitingRoom(require func(ok bool, key, advice string, args ...any)) {
	r := f.WaitingRoom
	if !r.On {
		return
	}
	require(r.Idle >= time.Second && r.Idle <= maxPassIdle, "waiting_room.idle", "must be from 1s to 24h")
	require(r.MaxActive >= 0 && r.MaxActive <= maxBuyers, "waiting_room.max_active", "must be from 0, for no limit, to %d", maxBuyers)
	require(r.MaxRate >= 0 && r.MaxRate <= maxBuyers, "waiting_room.max_per_minute", "must be from 0, for no limit, to %d", maxBuyers)
	for _, path := range r.Exempt {
		ok := strings.HasPrefix(path, "/") && path != "/" && !strings.ContainsAny(path, "?#* ")
		require(ok, "waiting_room.exempt", "%q is not a path such as /webhooks, which covers all below it", path)
	}
	require(len(r.Page) <= maxRoomPage && utf8.ValidString(r.Page), "waiting_room.page", "must be a file in UTF-8, of %d KiB at most", maxRoomPage>>10)
}

// readPage takes the manifest's folder.
func (r *WaitingRoom) readPage(dir string) error {
	if r.PageFile == "" {
		return nil
	}
	file, err := os.OpenInRoot(dir, filepath.Clean(r.PageFile))
	if err == nil {
		defer file.Close()
		var text []byte
		text, err = io.ReadAll(io.LimitReader(file, maxRoomPage+1))
		r.Page = string(text)
	}
	if err != nil {
		return &settingError{"waiting_room.page", fmt.Sprintf("must be a file in the function's folder: %v", err)}
	}
	return nil
}

// A moment is a time of day with its date and zone.
type moment struct{ value *time.Time }

func (m moment) decode(key string, node *yaml.Node) error {
	at, err := time.Parse(time.RFC3339, node.Value)
	if *m.value = at.UTC(); err != nil || at.Year() < 2000 || at.Year() > 2199 {
		return &settingError{key, "must be a date and time with its zone, such as 2030-05-17T10:00:00+02:00"}
	}
	return nil
}

func waitingRoomSettings(r *WaitingRoom) settings {
	return settings{
		"opens": moment{&r.Opens}, "idle": &r.Idle, "max_active": &r.MaxActive, "max_per_minute": &r.MaxRate,
		"exempt": &r.Exempt, "page": &r.PageFile,
	}
}

// decodeWaitingRoom takes true, false or a block of settings.
func (lines keyLines) decodeWaitingRoom(key string, node *yaml.Node, r *WaitingRoom) error {
	*r = DefaultWaitingRoom
	if node.Kind == yaml.MappingNode {
		return lines.decode(key, node, waitingRoomSettings(r))
	}
	if !decodeBool(node, &r.On) {
		return &settingError{key, "must be true, false, or lines with its settings"}
	}
	if !r.On {
		*r = WaitingRoom{}
	}
	return nil
}
