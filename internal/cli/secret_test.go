package cli

import (
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"
)

// typeAtTerminal makes standard input a terminal at which text has been typed.
func typeAtTerminal(t *testing.T, text string) {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	keyboard, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	check(err)
	check(unix.IoctlSetPointerInt(int(keyboard.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetInt(int(keyboard.Fd()), unix.TIOCGPTN)
	check(err)
	terminal, err := unix.Open(fmt.Sprint("/dev/pts/", number), unix.O_RDWR|unix.O_NOCTTY, 0)
	check(err)
	former, err := unix.Dup(unix.Stdin)
	check(err)
	check(unix.Dup3(terminal, unix.Stdin, 0))
	t.Cleanup(func() {
		check(unix.Dup3(former, unix.Stdin, 0))
		unix.Close(former)
		unix.Close(terminal)
		keyboard.Close()
	})
	_, err = keyboard.WriteString(text)
	check(err)
}

func TestSecretOfSeveralLinesIsNotCutShortAtThePrompt(t *testing.T) {
	for typed, want := range map[string]string{"one\n": "one", "one\r\n": "one", "one\ntwo\n": "", "one\ntwo": ""} {
		t.Run(fmt.Sprintf("%q", typed), func(t *testing.T) {
			typeAtTerminal(t, typed)
			cmd := &cobra.Command{}
			cmd.SetContext(t.Context())
			cmd.SetErr(io.Discard)
			if value, err := readSecret(cmd, ""); (err != nil) != (want == "") || err == nil && string(value) != want {
				t.Errorf("it read %q, and ended with %v", value, err)
			}
			if left, err := unix.IoctlGetInt(unix.Stdin, unix.TIOCINQ); left != 0 || err != nil {
				t.Errorf("%d bytes are left for the shell (%v)", left, err)
			}
		})
	}
}
