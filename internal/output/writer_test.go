package output

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
)

func TestOneSecretDoesNotUncoverAnother(t *testing.T) {
	filler := strings.Repeat(".", MaxLineBytes-len("hunter"))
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
