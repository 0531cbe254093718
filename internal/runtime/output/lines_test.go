package output

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func keptWriter() (*Writer, *[]string) {
	w, kept := NewWriter(slog.New(slog.DiscardHandler)), new([]string)
	w.Label("f", "i", func(_, _, line string) { *kept = append(*kept, line) })
	return w, kept
}

func TestEveryLineIsKeptWholeOrCounted(t *testing.T) {
	for _, c := range []struct{ perSecond, bytes, leastKept, mostKept int }{
		{maxLinesPerSecond, 500, 20_000, 20_000},
		{10, MaxLineBytes, 100, 100},
		{10_000, 20, 20_000, 24_000},
		{100, MaxLineBytes, 160, 192},
	} {
		synctest.Test(t, func(t *testing.T) {
			w, kept := keptWriter()
			line := `{"a":"` + strings.Repeat("x", c.bytes-len(`{"a":""}`)) + `"}`
			for range 100 {
				fmt.Fprint(w, strings.Repeat(line+"\n", c.perSecond/10))
				time.Sleep(time.Second / 10)
			}
			time.Sleep(time.Second)
			synctest.Wait()
			whole, lines, bytes := 0, 0, 0
			for _, got := range *kept {
				var dropped struct{ Lines, Bytes int }
				if got == line {
					whole++
				} else if err := json.Unmarshal([]byte(got), &dropped); err != nil {
					t.Fatalf("%.100s: %v", got, err)
				}
				lines, bytes = lines+dropped.Lines, bytes+dropped.Bytes
			}
			if whole < c.leastKept || whole > c.mostKept || whole+lines != 10*c.perSecond || bytes != lines*c.bytes {
				t.Errorf("%+v: %d kept, and %d lines and %d bytes dropped", c, whole, lines, bytes)
			}
		})
	}
}

func TestALineThatIsTooLongIsStillJSON(t *testing.T) {
	w, kept := keptWriter()
	w.Hide([]byte("hunter2"))
	fmt.Fprintln(w, "hunter2"+strings.Repeat(`"`, MaxLineBytes))
	var note struct {
		Bytes int
		Start string
	}
	if json.Unmarshal([]byte((*kept)[0]), &note) != nil || note.Bytes != MaxLineBytes+7 || !strings.HasPrefix(note.Start, `[secret]"`) {
		t.Errorf("kept %.100s", (*kept)[0])
	}
}

func TestTheNodesNoteDoesNotSplitALine(t *testing.T) {
	w, kept := keptWriter()
	for _, text := range []string{`{"a":`, "forktree: a note\n", "\"\xff\"}\n"} {
		fmt.Fprint(w, text)
	}
	if !slices.Equal(*kept, []string{"forktree: a note", "{\"a\":\"\uFFFD\"}"}) {
		t.Errorf("kept %q", *kept)
	}
}

func TestLongLinesAreBoundedByBytes(t *testing.T) {
	var l Log
	for range 100 {
		l.Add("f", "i", strings.Repeat("x", MaxLineBytes))
	}
	if lines, missed := l.After("f", 0, 100); len(lines) != bytesKept/MaxLineBytes || len(lines)+missed != 100 {
		t.Errorf("%d kept and %d missed", len(lines), missed)
	}
}

type slowReader struct{}

func (slowReader) Write(line []byte) (int, error) {
	time.Sleep(spoolPatience / 5)
	return len(line), nil
}

func TestALogThatIsReadSlowlyHoldsNobodyUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := NewSpool(slowReader{}, func(int) {}), time.Now()
		for range 1000 {
			fmt.Fprintln(s, "a line")
		}
		if waited := time.Since(began); waited > spoolPatience {
			t.Errorf("the writer waited for %v", waited)
		}
		s.Flush(time.Hour)
	})
}
