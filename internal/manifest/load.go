package manifest

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// Load reads and validates a manifest, given its folder or its own path.
func Load(path string) (Function, error) { return LoadWithImage(path, "") }

// LoadWithImage is Load with an image in place of the manifest's, unless it is empty.
func LoadWithImage(path, image string) (Function, error) {
	path, err := find(path)
	if err != nil {
		return Function{}, err
	}
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return Function{}, errMissing(path)
	}
	if err != nil {
		return Function{}, err
	}
	return parse(path, filepath.Dir(path), text, image)
}

var syntaxErrorPattern = regexp.MustCompile(`^yaml: line (\d+): (.*)`)

// Parse reads and validates a manifest. Errors start with "path:line:".
func Parse(path string, text []byte) (Function, error) { return parse(path, "", text, "") }

// parse reads the files that the manifest names from dir, unless that is empty.
func parse(path, dir string, text []byte, image string) (Function, error) {
	document, err := onlyDocument(text)
	if err != nil {
		return Function{}, syntaxError(path, text, err)
	}
	if line, cause := findOddSpace(&document); cause != "" {
		return Function{}, fmt.Errorf("%s:%d: %s", path, line, cause)
	}
	f := New("")
	lines := keyLines{}
	if len(document.Content) > 0 {
		err = lines.decode("", document.Content[0], settingsOf(&f))
	}
	if image != "" {
		f.Image = image
	}
	if f.Image != "" && lines["runtime"] == 0 {
		f.Runtime = RuntimeProcess
	}
	f.BodyLimitSet = lines["max_body_kb"] != 0
	if f.Cloned() && lines["min"] == 0 { // a clone starts in time for the first request
		f.Min, f.KeepsReplica = 0, true
	}
	if err == nil && dir != "" {
		err = f.WaitingRoom.readPage(dir)
	}
	if err == nil {
		err = f.Validate()
	}
	if bad, ok := errors.AsType[*settingError](err); ok {
		return Function{}, fmt.Errorf("%s:%d: %w", path, max(lines[bad.key], 1), err)
	}
	return f, err
}

func syntaxError(path string, text []byte, err error) error {
	line, complaint := 1, err.Error()
	if m := syntaxErrorPattern.FindStringSubmatch(complaint); m != nil {
		line, _ = strconv.Atoi(m[1]) // the pattern has only digits
		complaint = m[2]
	}
	if at, cause := blameSpace(text, line-1); cause != "" {
		return fmt.Errorf("%s:%d: %s (not valid YAML from line %d: %s)", path, at, cause, line, complaint)
	}
	return fmt.Errorf("%s:%d: not valid YAML: %s", path, line, complaint)
}

// onlyDocument refuses a second document that says anything, since its settings would be lost.
func onlyDocument(text []byte) (first yaml.Node, err error) {
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	for err = decoder.Decode(&first); err == nil; {
		var next yaml.Node
		if err = decoder.Decode(&next); err == nil && len(next.Content) > 0 && next.Content[0].ShortTag() != nullTag {
			err = fmt.Errorf("yaml: line %d: a second document begins here; remove the --- before it", next.Content[0].Line)
		}
	}
	if errors.Is(err, io.EOF) {
		return first, nil
	}
	return first, err
}

// settings maps each key of a YAML mapping to where its value goes.
type settings map[string]any

// A size is written in the file as a whole number of units.
type size struct {
	bytes *int64
	unit  int64
}

// An opposite is a setting that is true unless the file says otherwise.
type opposite struct{ isFalse *bool }

// An upperCase is text that may be written in either case.
type upperCase struct{ text *string }

func settingsOf(f *Function) settings {
	return settings{
		"name":            &f.Name,
		"runtime":         &f.Runtime,
		"module":          &f.Module,
		"env":             &f.Env,
		"clone":           &f.Clone,
		"hosts":           &f.Hosts,
		"calls":           &f.Calls,
		"private":         &f.Private,
		"metrics":         &f.Metrics,
		"priority":        &f.Priority,
		"protocol":        &f.Protocol,
		"affinity":        &f.Affinity,
		"rate_limit":      &f.RateLimit,
		"waiting_room":    &f.WaitingRoom,
		"quota":           &f.Quota,
		"min":             &f.Min,
		"every_site":      &f.EverySite,
		"deadline":        &f.Deadline,
		"timeout":         &f.Timeout,
		"idle":            &f.Idle,
		"warmup_timeout":  &f.WarmupTimeout,
		"idle_timeout":    &f.IdleTimeout,
		"stream_grace":    &f.StreamGrace,
		"streams":         &f.Streams,
		"grace":           &f.Grace,
		"idempotent":      &f.Idempotent,
		"allow_hosts":     &f.AllowHosts,
		"max_body_kb":     size{&f.MaxBodyBytes, 1 << 10},
		"dirty_budget_mb": size{&f.DirtyBudgetBytes, 1 << 20},
		"memory_limit_mb": size{&f.MemoryLimitBytes, 1 << 20},
		"image":           &f.Image,
		"build":           &f.Build,
		"ship":            &f.Ship,
		"command":         &f.Command,
		"port":            &f.Port,
		"ready":           &f.Ready,
		"after_clone":     &f.AfterClone,
		"share_memory":    opposite{&f.CopyMemory},
		"concurrency":     laneCount{&f.Concurrency},
		"warmup_requests": &f.WarmupRequests,
		"sample":          requestSettings(&f.Sample),
		"samples":         &f.Samples,

		"background_hosts": &f.BackgroundHosts,
		"repeating_ids":    &f.RepeatingIDs,

		"shared_generators": &f.SharedGenerators,
		"repeating_jobs":    &f.RepeatingJobs,

		"stale_hosts":         &f.StaleHosts,
		"checked_connections": &f.CheckedConnections,

		"before_checkpoint": &f.BeforeCheckpoint,
		"connection_limits": &f.ConnectionLimits,
		"refresh":           &f.Refresh,

		"scratch_volumes":     &f.ScratchVolumes,
		"insecure_registries": &f.InsecureRegistries,

		"start_secrets":        &f.StartSecrets,
		"secret_env":           &f.SecretEnv,
		"secrets":              &f.Secrets,
		"databases":            &f.Databases,
		"database_connections": &f.DatabaseConnections,
	}
}

func requestSettings(r *Request) settings {
	return settings{"method": upperCase{&r.Method}, "path": &r.Path, "header": &r.Header, "body": &r.Body, "body_base64": &r.Binary}
}

// keyLines remembers the line of each key seen, such as "sample.path".
type keyLines map[string]int

// decode stores node, the value of key, in target.
func (lines keyLines) decode(key string, node *yaml.Node, target any) error {
	expect := func(ok bool, what string) error {
		if ok {
			return nil
		}
		return &settingError{key, "must be " + what}
	}
	if isMarkup(node) {
		return expect(false, "in quotes, since it begins with ! or &")
	}
	switch target := target.(type) {
	case settings:
		return lines.eachPair(key, node, func(name, key string, value *yaml.Node) error {
			if target[name] == nil {
				return &settingError{key, "unknown key; use one of " + strings.Join(slices.Sorted(maps.Keys(target)), ", ")}
			}
			return lines.decode(key, value, target[name])
		})
	case *map[string]string:
		return decodeMap(lines, key, node, target)
	case *map[string]int:
		return decodeMap(lines, key, node, target)
	case *http.Header:
		var fields map[string]string
		err := lines.decode(key, node, &fields)
		*target = http.Header{}
		for name, value := range fields {
			target.Set(name, value)
		}
		return err
	case *[]Request:
		err := expect(node.Kind == yaml.SequenceNode, "a list of requests, each written as sample is")
		for i := 0; i < len(node.Content) && err == nil; i++ {
			*target = append(*target, defaultSample)
			item := fmt.Sprint(key, ".", i+1)
			lines[item] = node.Content[i].Line
			err = lines.decode(item, node.Content[i], requestSettings(&(*target)[i]))
		}
		return err
	case *Cloning:
		return lines.decodeClone(key, node, target)
	case *WaitingRoom:
		return lines.decodeWaitingRoom(key, node, target)
	case moment:
		return target.decode(key, node)
	case age:
		return target.decode(key, node)
	case laneCount:
		var ok bool
		*target.value, ok = ParseConcurrency(node.Value)
		return expect(ok, "a whole number from 1, or auto")
	case size:
		var units int
		err := lines.decode(key, node, &units)
		*target.bytes = min(max(int64(units), -1), math.MaxInt32) * target.unit // cannot overflow into range
		return err
	case opposite:
		var value bool
		err := lines.decode(key, node, &value)
		*target.isFalse = !value
		return err
	case upperCase:
		err := lines.decode(key, node, target.text)
		*target.text = strings.ToUpper(*target.text)
		return err
	case *[]byte:
		var err error
		*target, err = base64.StdEncoding.DecodeString(node.Value)
		return expect(err == nil && node.Kind == yaml.ScalarNode, "in base64, such as CAc=")
	case **int:
		*target = new(int)
		return lines.decode(key, node, *target)
	case *int:
		if number, err := strconv.Atoi(node.Value); err == nil && node.Kind == yaml.ScalarNode { // in quotes too, and never octal
			*target = number
			return nil
		}
		return expect(node.ShortTag() == "!!int" && node.Decode(target) == nil, "a whole number")
	case *bool:
		return expect(decodeBool(node, target), "true or false")
	case *time.Duration:
		return expect(node.Decode(target) == nil, "a time with its unit, such as 250ms or 30s")
	case *[]string:
		if slices.ContainsFunc(node.Content, isMarkup) {
			return expect(false, "a list with quotes around what begins with ! or &")
		}
		for _, item := range node.Content {
			if item.ShortTag() == nullTag && item.Value != "" { // Decode would leave the word out
				item.Tag = "!!str"
			}
		}
		return expect(node.Decode(target) == nil, "a list, such as [a, b]")
	default:
		return expect(node.Decode(target) == nil, "text; put it in quotes")
	}
}

const nullTag = "!!null"

// isMarkup reports whether YAML has taken the start of a value for a tag of the file's own, or all of it for an anchor.
func isMarkup(node *yaml.Node) bool {
	return node.Style&yaml.TaggedStyle != 0 && !strings.HasPrefix(node.ShortTag(), "!!") || node.Anchor != "" && node.ShortTag() == nullTag
}

// decodeBool takes the value with or without quotes. It does not guess what none means.
func decodeBool(node *yaml.Node, target *bool) bool {
	bare := *node
	if bare.Kind == yaml.ScalarNode && bare.Value != "" {
		bare.Tag, bare.Style = "", 0
	}
	return bare.ShortTag() != nullTag && bare.Decode(target) == nil
}

func decodeMap[V any](lines keyLines, key string, node *yaml.Node, target *map[string]V) error {
	*target = map[string]V{}
	return lines.eachPair(key, node, func(name, key string, node *yaml.Node) error {
		var value V
		err := lines.decode(key, node, &value)
		(*target)[name] = value
		return err
	})
}

func (lines keyLines) eachPair(parent string, node *yaml.Node, visit func(name, key string, value *yaml.Node) error) error {
	if node.Kind != yaml.MappingNode {
		if parent == "" {
			parent = "the manifest"
		}
		return &settingError{parent, `must be made of "key: value" lines`}
	}
	for pair := range slices.Chunk(node.Content, 2) {
		name := pair[0].Value
		key := strings.TrimPrefix(parent+"."+name, ".")
		earlier := lines[key]
		lines[key] = pair[0].Line
		if earlier != 0 {
			return &settingError{key, fmt.Sprintf("already set on line %d; remove one", earlier)}
		}
		if err := visit(name, key, pair[1]); err != nil {
			return err
		}
	}
	return nil
}
