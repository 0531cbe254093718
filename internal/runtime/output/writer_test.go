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
