package output

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/url"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestOneSecretDoesNotUncoverAnother(t *testing.T) {
	filler := strings.Repeat(".", MaxQuoteBytes-len("hunter"))
	for name, c := range map[string]struct {
		secrets         []string
		printed, logged string
	}{
		"inside it":     {[]string{"shop-key", "shop-key:hunter2"}, "using shop-key:hunter2 as shop-key.", "using [secret] as [secret]."},
		"overlapping":   {[]string{"abcdefgh", "ghijklmn"}, "<abcdefghijklmn>", "<[secret]>"},
		"at the cut":    {[]string{"rosebud", "hunter2"}, filler + "hunter2", filler + "[secret]"},
		"short of both": {[]string{"rosebud", "hunter2"}, "a hunter", "a hunter"},
	} {
		w := NewWriter(slog.New(slog.DiscardHandler))
		for _, secret := range c.secrets {
			w.Hide([]byte(secret))
		}
		if fmt.Fprintln(w, c.printed); w.LastWords() != c.logged {
			t.Errorf("%s: logged %q", name, strings.TrimLeft(w.LastWords(), "."))
		}
	}
}

func TestNoSecretIsForgotten(t *testing.T) {
	w := NewWriter(slog.New(slog.DiscardHandler))
	w.Hide([]byte("first-secret"))
	for i := range 1000 {
		w.Hide(fmt.Appendf(nil, "line %d of a key\nand line %d", i, i))
	}
	if fmt.Fprintln(w, "using first-secret"); w.LastWords() != "using [secret]" {
		t.Errorf("logged %q", w.LastWords())
	}
	for i := range 20 {
		w.Hide([]byte(strings.Repeat(fmt.Sprint(i), 64<<10)))
	}
	w.Hide([]byte("last-secret"))
	if fmt.Fprintln(w, "using first-secret and last-secret"); w.LastWords() != withheld {
		t.Errorf("past the bound, logged %q", w.LastWords())
	}
}

func TestSecretsAreHiddenInTheirCommonSpellings(t *testing.T) {
	const secret = `p@ss "w<rd>/&é` + "\t" + `0123456789`
	var r Redactor
	r.Hide([]byte(secret + "\n"))
	inJSON, _ := json.Marshal(secret)
	texts := []string{fmt.Sprintf("%q", secret), string(inJSON), url.QueryEscape(secret), fmt.Sprintf("%x", secret)}
	for _, user := range []string{"a:", "ab:", "abc:"} {
		texts = append(texts, base64.StdEncoding.EncodeToString([]byte(user+secret+"!")))
	}
	for _, text := range texts {
		if shown := r.Redact(text); len(shown) > len(hiddenMark)+12 {
			t.Errorf("%s is shown as %s", text, shown)
		}
	}
	if err := r.RedactError(fmt.Errorf("%w: %s", io.EOF, secret)); err.Error() != "EOF: [secret]" || !errors.Is(err, io.EOF) {
		t.Errorf("got %v", err)
	}
}

func TestAFloodIsHeldBack(t *testing.T) {
	for _, printed := range []string{"a line\n", "no end of a line"} {
		synctest.Test(t, func(t *testing.T) {
			var logged bytes.Buffer
			w, writes := NewWriter(slog.New(slog.NewTextHandler(&logged, nil))), 0
			for began := time.Now(); time.Since(began) < time.Second && writes < 10_000; writes++ {
				io.WriteString(w, printed)
			}
			if lines := bytes.Count(logged.Bytes(), []byte("\n")); writes > 500 || lines > maxLinesPerSecond+1 {
				t.Errorf("one second had %d reads and %d records", writes, lines)
			}
		})
	}
}

func TestSecretIsHiddenWhenItsBytesArePrintedAsNumbers(t *testing.T) {
	var r Redactor
	r.Hide([]byte("sk9-zq"))
	for printed, want := range map[string]string{
		"<Buffer 73 6b 39 2d 7a 71>": "<Buffer [secret]>", "73:6B:39:2D:7A:71": "[secret]", "[115 107 57 45 122 113]": "[[secret]]",
		"[115, 107, 57, 45, 122, 113]": "[[secret]]", `"data":[115,107,57,45,122,113]`: `"data":[[secret]]`,
	} {
		if got := r.Redact(printed); got != want {
			t.Errorf("%s was logged as %s", printed, got)
		}
	}
}

func TestLastLineNeedsNoNewline(t *testing.T) {
	w, kept := NewWriter(slog.New(slog.DiscardHandler)), ""
	w.Label("shop", "a", func(_, _, line string) { kept += line })
	w.Hide([]byte("hunter2"))
	fmt.Fprint(w, "no licence for hunt")
	w.End()
	w.End()
	if want := "no licence for [secret]"; kept != want || w.LastWords() != want {
		t.Errorf("the log has %q, and the last words are %q", kept, w.LastWords())
	}
}
