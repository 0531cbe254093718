package preflight

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"encoding/base32"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
)

var now = time.Date(2027, 1, 4, 12, 0, 0, 0, time.UTC)

// A clone is what a generator can draw on.
type clone struct {
	cloned, own *rand.Rand // the first is the same in both clones
	n           int        // the request, from 1
	now         time.Time
}

func draw(r *rand.Rand, n int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(r.Uint32())
	}
	return b
}

func spell(r *rand.Rand, alphabet string, n int) string {
	b := make([]byte, n)
	for i := range b {
		b[i] = alphabet[r.IntN(len(alphabet))]
	}
	return string(b)
}

func uuid(b []byte, version byte) string {
	b[6], b[8] = b[6]&15|version<<4, b[8]&63|128
	return fmt.Sprintf("%x-%x-%x-%x-%x", b[:4], b[4:6], b[6:8], b[8:10], b[10:])
}

func (c clone) millis() []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(c.now.UnixMilli()))[2:]
}

func (c clone) stamped(process []byte) []byte {
	return append(append(binary.BigEndian.AppendUint32(nil, uint32(c.now.Unix())), process...), 0x5c, 0x91, byte(0x40+c.n))
}

func (c clone) uuid1() string {
	b := binary.BigEndian.AppendUint32(nil, uint32(c.now.UnixMilli()*10_000))
	return uuid(append(b, "\x9a\xbc\x11\xef\x83\x27\x02\x42\xac\x11\x7e\x02"...), 1)
}

func sum(parts ...any) []byte { s := sha256.Sum256(fmt.Append(nil, parts...)); return s[:] }

var (
	b64     = base64.RawURLEncoding.EncodeToString
	process = []byte("\xd3\x4f\x9b\x27\xe8")
)

const (
	lower  = "abcdefghijklmnopqrstuvwxyz"
	base36 = lower + "0123456789"
)

func answer(header http.Header, body string) exchange {
	return exchange{answer: abi.AppendResponse(nil, 200, header, []byte(body))}
}

func inJSON(value string) exchange { return answer(nil, `{"order":{"seat":"A1","id":"`+value+`"}}`) }

func call(url string, header http.Header, body string) exchange {
	return exchange{calls: []Call{{To: "pay.example:443", HTTP: abi.AppendRequest(nil, "POST", url, "", header, []byte(body))}}}
}

// judge runs a program in two clones, the second some time after the first. It has
// drawn ahead values more at its start.
func judge(fn manifest.Function, seed uint64, ahead int, program func(clone) exchange) verdict {
	var clones [2][]exchange
	at := now.Add(time.Duration(seed) * 37 * time.Millisecond)
	for i := range clones {
		c := clone{cloned: rand.New(rand.NewPCG(seed, 0)), own: rand.New(rand.NewPCG(seed, uint64(1+i)))}
		for range i * ahead {
			program(c)
		}
		for c.n = 1; c.n <= mostSamples; c.n++ {
			at = at.Add(time.Duration(2+c.own.IntN(3)) * time.Millisecond)
			c.now = at
			clones[i] = append(clones[i], program(c))
		}
		at = at.Add(time.Duration(seed%3) * 600 * time.Millisecond)
	}
	return judgeIDs(fn, clones[0], clones[1], now)
}

func (v verdict) outcome() string {
	switch {
	case v.refusal != nil:
		return "refused"
	case len(v.warnings) > 0:
		return "warned"
	}
	return "passed"
}

func TestWhichValuesAreRepeatingIDs(t *testing.T) {
	slugs := strings.Fields(`northern-lights-orchestra summer-evening-serenade philharmonic-anniversary midnight-jazz-collective
		international-comedy-gala underground-dance-festival shakespeare-in-the-garden championship-semifinal-two
		contemporary-ballet-premiere acoustic-sessions-revival`)
	for _, c := range []struct {
		want, name string
		value      func(clone) string
	}{
		{"refused", "pooled UUID", func(c clone) string { return uuid(draw(c.cloned, 16), 4) }},
		{"refused", "64 bits in hex", func(c clone) string { return fmt.Sprintf("%016x", c.cloned.Uint64()) }},
		{"refused", "64 bits in decimal", func(c clone) string { return fmt.Sprintf("%020d", c.cloned.Uint64()) }},
		{"refused", "nanoid", func(c clone) string { return b64(draw(c.cloned, 16))[:21] }},
		{"refused", "lower-case letters", func(c clone) string { return spell(c.cloned, lower, 24) }},
		{"refused", "between a prefix and the time", func(c clone) string {
			return fmt.Sprintf("checkout_session_%s_%d", spell(c.cloned, base36, 14), c.now.UnixMilli())
		}},
		{"refused", "UUID v7", func(c clone) string { return uuid(append(c.millis(), draw(c.cloned, 10)...), 7) }},
		{"refused", "ULID", func(c clone) string {
			return base32.HexEncoding.EncodeToString(append([]byte{0, 0, 0, 0}, append(c.millis(), draw(c.cloned, 10)...)...))[6:]
		}},
		{"refused", "xid", func(c clone) string {
			return strings.ToLower(base32.HexEncoding.EncodeToString(c.stamped(process)))[:20]
		}},
		{"refused", "ObjectId", func(c clone) string { return fmt.Sprintf("%x", c.stamped(process)) }},
		{"refused", "a signed token with the time", func(c clone) string {
			claims := fmt.Sprintf(`{"iss":"tickets.example","iat":%d,"jti":"%x"}`, c.now.UnixMilli(), draw(c.cloned, 12))
			return "eyJhbGciOiJIUzI1NiJ9." + b64([]byte(claims)) + "." + b64(sum(claims))
		}},

		{"warned", "a counter", func(c clone) string { return fmt.Sprint(c.n) }},
		{"warned", "a padded counter", func(c clone) string { return fmt.Sprintf("INVOICE2027%020d", c.n) }},
		{"warned", "a counter behind a number drawn once", func(c clone) string { return fmt.Sprintf("localhost/Zq3Xk9LmPw-%06d", c.n) }},
		{"warned", "32 random bits", func(c clone) string { return fmt.Sprintf("booking-%08x", c.cloned.Uint32()) }},
		{"warned", "names in turn", func(c clone) string { return slugs[c.n-1] }},
		{"warned", "UUID v1", clone.uuid1},
		{"warned", "snowflake", func(c clone) string { return fmt.Sprint((c.now.UnixMilli()-1288834974657)<<22 | 7<<12) }},

		{"passed", "a constant", func(clone) string { return "6f9619ff-8b86-4011-b42d-00c04fc964ff" }},
		{"passed", "a fresh UUID", func(c clone) string { return uuid(draw(c.own, 16), 4) }},
		{"passed", "a fresh UUID v7", func(c clone) string { return uuid(append(c.millis(), draw(c.own, 10)...), 7) }},
		{"passed", "a fresh 63-bit number", func(c clone) string { return fmt.Sprint(c.own.Int64()) }},
		{"passed", "a fresh id behind a long prefix", func(c clone) string { return "cs_live_Zq3Xk9LmPwT7" + b64(draw(c.own, 12)) }},
		{"passed", "the time", func(c clone) string { return c.now.Format(time.RFC3339Nano) }},
		{"passed", "the time in nanoseconds", func(c clone) string { return fmt.Sprint(c.now.UnixNano() + c.own.Int64N(1e6)) }},
		{"passed", "a signature of the second", func(c clone) string { return b64(sum(c.now.Unix())) }},
		{"passed", "a signature of the millisecond", func(c clone) string { return b64(sum(c.now.UnixMilli())) }},
		{"passed", "a shared database's sequence", func(c clone) string { return fmt.Sprint(c.now.Sub(now).Milliseconds()) }},
	} {
		t.Run(c.name, func(t *testing.T) {
			for seed := range uint64(50) {
				if v := judge(manifest.NewCloned("shop"), seed, 0, func(in clone) exchange { return inJSON(c.value(in)) }); v.outcome() != c.want {
					t.Fatalf("seed %d: %s, want %s: %v %v", seed, v.outcome(), c.want, v.refusal, v.warnings)
				}
			}
		})
	}
}

func TestStatementThatEachClonePreparesOnceMakesNoIDOfAChanceMatch(t *testing.T) {
	program := func(c clone) exchange {
		text := fmt.Sprintf("ord-%05d%s", c.now.Unix()%1e5, spell(c.own, base36, 22)) // as a KSUID begins with the second
		if c.n == 1 {
			text = fmt.Sprintf("stmtcache_%x", sum("INSERT")[:24])
		}
		return exchange{calls: []Call{{To: "orders", Database: true, Bytes: []byte(text)}}}
	}
	for seed := range uint64(50) {
		if v := judge(manifest.NewCloned("shop"), seed, 0, program); v.outcome() != "passed" {
			t.Fatalf("seed %d: %v %v", seed, v.refusal, v.warnings)
		}
	}
}

func TestIDsAreFoundAndNamedWhereverTheyStand(t *testing.T) {
	form := http.Header{"Content-Type": {"application/x-www-form-urlencoded"}}
	zipped := func(text string) string {
		var b bytes.Buffer
		w := gzip.NewWriter(&b)
		w.Write([]byte(text))
		w.Close()
		return b.String()
	}
	for name, place := range map[string]func(id string) exchange{
		"X-Order": func(id string) exchange { return answer(http.Header{"X-Order": {id}}, "") },
		"connect.sid": func(id string) exchange {
			return answer(http.Header{"Set-Cookie": {"theme=dark", "connect.sid=s%3A" + id + "." + b64(sum(id)) + "; Path=/"}}, "")
		},
		"id":      inJSON,
		"tickets": func(id string) exchange { return answer(nil, `{"tickets":["x","`+id+`"]}`) },
		"holds":   func(id string) exchange { return answer(nil, `{"holds":{"`+id+`":true}}`) },
		"zipped": func(id string) exchange {
			return answer(http.Header{"Content-Encoding": {"gzip"}}, zipped(`{"zipped":"`+id+`"}`))
		},
		"csrf": func(id string) exchange {
			return answer(nil, `<html><form><input value="`+id+`" name="csrf"></form>`)
		},
		"body": func(id string) exchange { return answer(nil, "Your order is "+id+".\n") },
		"Idempotency-Key": func(id string) exchange {
			return call("https://pay.example/", http.Header{"Idempotency-Key": {id}}, "")
		},
		"path":            func(id string) exchange { return call("https://pay.example/orders/"+id+"/pay", nil, "") },
		"ref":             func(id string) exchange { return call("https://pay.example/?a=1&ref="+id, nil, "") },
		"metadata[order]": func(id string) exchange { return call("https://pay.example/", form, "metadata%5Border%5D="+id) },
		"X-Raw": func(id string) exchange {
			return exchange{calls: []Call{{To: "pay.example:80", Bytes: []byte("GET / HTTP/1.1\r\nX-R")}, {To: "pay.example:80", Bytes: []byte("aw: " + id + "\r\n\r\n")}}}
		},
		"ORDERS": func(id string) exchange {
			return exchange{calls: []Call{{To: "ORDERS", Database: true, Bytes: []byte("INSERT INTO orders VALUES ('" + id + "')")}}}
		},
		"BINARY": func(id string) exchange {
			return exchange{calls: []Call{{To: "BINARY", Database: true, Bytes: append([]byte("B\x00\x00\x00\x30stmt_1\x00\x00\x10"), sum(id)[:16]...)}}}
		},
	} {
		for ahead := range 4 {
			program := func(c clone) exchange { return place(uuid(draw(c.cloned, 16), 4)) }
			fn, err := manifest.Parse("", []byte("name: shop\nrepeating_ids: [earlier]\nsample: {method: POST, path: /checkout}"))
			if err != nil {
				t.Fatal(err)
			}
			refusal := fmt.Sprint(judge(fn, 1, ahead, program).refusal)
			if !strings.Contains(refusal, "POST /checkout") {
				t.Fatalf("%s, %d ahead: %s", name, ahead, refusal)
			}
			if fn = withLine(t, refusal, "repeating_ids"); fmt.Sprint(fn.RepeatingIDs) != "[earlier "+name+"]" {
				t.Errorf("%s: told to list %q", name, fn.RepeatingIDs)
			}
			if v := judge(fn, 1, ahead, program); v.outcome() != "passed" {
				t.Errorf("%s, once listed: %v %v", name, v.refusal, v.warnings)
			}
		}
	}
}

// withLine returns the manifest of an author who pasted the line from a refusal.
func withLine(t *testing.T, refusal, key string) manifest.Function {
	t.Helper()
	_, line, _ := strings.Cut(refusal, "\n    "+key)
	line, _, _ = strings.Cut(line, "\n")
	fn, err := manifest.Parse("", []byte("name: shop\n"+key+line))
	if err != nil {
		t.Fatalf("%v, from: %s", err, refusal)
	}
	return fn
}

func TestWhatAnIDIsUsedFor(t *testing.T) {
	traced := func(c clone) (string, http.Header) {
		id := b64(draw(c.cloned, 24))
		return id, http.Header{"X-Request-Id": {id}}
	}
	for _, c := range []struct {
		want, name string
		program    func(clone) exchange
	}{
		{"warned", "a request id, quoted in the answer", func(c clone) exchange {
			id, header := traced(c)
			return answer(header, `{"id":"`+id+`"}`)
		}},
		{"warned", "a trace's id, passed on", func(c clone) exchange {
			return call("https://pay.example/", http.Header{"Traceparent": {fmt.Sprintf("00-%x-%x-01", draw(c.cloned, 16), draw(c.cloned, 8))}}, "")
		}},
		{"refused", "a request id as a payment's key", func(c clone) exchange {
			id, header := traced(c)
			header.Set("Idempotency-Key", id)
			return call("https://pay.example/", header, "")
		}},
		{"warned", "a counter and its ETag", func(c clone) exchange {
			return answer(http.Header{"Etag": {b64(sum(c.n))}}, fmt.Sprint("visitor ", c.n))
		}},
		{"refused", "one id after a long catalogue", func(c clone) exchange {
			return answer(nil, fmt.Sprintf("%s %x", strings.Repeat("seat-in-the-stalls ", 20_000), draw(c.cloned, 16)))
		}},
		{"passed", "a megabyte of fresh bytes", func(c clone) exchange { return answer(nil, string(draw(c.own, 1<<20))) }},
		{"refused", "one id among fresh ones", func(c clone) exchange {
			return answer(nil, fmt.Sprintf("%x %x %x", draw(c.own, 16), draw(c.cloned, 16), draw(c.own, 16)))
		}},
	} {
		if v := judge(manifest.NewCloned("shop"), 1, 0, c.program); v.outcome() != c.want {
			t.Errorf("%s: %s, want %s: %v %v", c.name, v.outcome(), c.want, v.refusal, v.warnings)
		}
	}
}

func TestRecordsPickedAtRandomAreNotRefused(t *testing.T) {
	for _, records := range []int{3, 10, 20, 100, 1000} {
		for seed := range uint64(200) {
			v := judge(manifest.NewCloned("shop"), seed, 0, func(c clone) exchange {
				var picks []string
				for range 1 + records/100 {
					picks = append(picks, uuid(sum(c.own.IntN(records))[:16], 4))
				}
				return answer(nil, `{"recommended":["`+strings.Join(picks, `","`)+`"]}`)
			})
			if v.refusal != nil {
				t.Fatalf("%d records, seed %d: %v", records, seed, v.refusal)
			}
		}
	}
}

func TestIDsOfTheTimeGetOneWarningThoughClonesAgreeByChance(t *testing.T) {
	for name, later := range map[string]func(request int) int{
		"in one request":   func(request int) int { return 1000 * min(request, 1) },
		"in every request": func(int) int { return 0 },
	} {
		var clones [2][]exchange
		for request := range mostSamples {
			for i := range clones {
				millis := now.UnixMilli() + int64(3*request+i*later(request))
				clones[i] = append(clones[i], inJSON(clone{now: time.UnixMilli(millis)}.uuid1()))
			}
		}
		v := judgeIDs(manifest.NewCloned("shop"), clones[0], clones[1], now)
		if v.outcome() != "warned" || len(v.warnings) != 1 || !strings.Contains(v.warnings[0], "a machine's number") {
			t.Errorf("%s: %v %v", name, v.refusal, v.warnings)
		}
	}
}
