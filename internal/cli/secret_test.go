package cli

import (
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/manifest"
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

func secretFromInput(t *testing.T) (string, error) {
	cmd := &cobra.Command{}
	cmd.SetContext(t.Context())
	cmd.SetErr(io.Discard)
	value, err := readSecret(cmd, "")
	return string(value), err
}

func TestLongSecretIsNotCutShortAtThePrompt(t *testing.T) {
	typeAtTerminal(t, strings.Repeat("k", 4364)+"\n")
	if value, err := secretFromInput(t); err == nil {
		t.Errorf("it took %d bytes of 4364", len(value))
	}
}

func TestSecretThatWasSavedOnWindowsIsTheSame(t *testing.T) {
	defer func(former *os.File) { os.Stdin = former }(os.Stdin)
	for saved, want := range map[string]string{
		"key\r\n": "key", "\uFEFFkey\r\n": "key", "key\n\n": "key\n", "\xff\r\n": "\xff\r",
		"\xff\xfek\x00\xe9\x00\r\x00\n\x00": "ké", "\xfe\xff\x00k\x00e": "ke", "\xff\xfe\x93\x21\xc4\x7e": "\xff\xfe\x93\x21\xc4\x7e",
	} {
		read, write, err := os.Pipe()
		if err != nil {
			t.Fatal(err)
		}
		write.WriteString(saved)
		write.Close()
		os.Stdin = read
		if got, err := secretFromInput(t); got != want || err != nil {
			t.Errorf("%q was read as %q, %v", saved, got, err)
		}
		read.Close()
	}
}

func TestLongSecretInUTF16IsWholeOrRefused(t *testing.T) {
	defer func(former *os.File) { os.Stdin = former }(os.Stdin)
	for _, length := range []int{9600, manifest.MaxSecretBytes, manifest.MaxSecretBytes + 1, 3 * manifest.MaxSecretBytes} {
		read, write, err := os.Pipe()
		if err != nil {
			t.Fatal(err)
		}
		go func() {
			write.WriteString("\xff\xfe" + strings.Repeat("k\x00", length) + "\r\x00\n\x00")
			write.Close()
		}()
		os.Stdin = read
		got, err := secretFromInput(t)
		taken := err == nil && manifest.CheckSecret("key", []byte(got)) == nil
		if taken != (length <= manifest.MaxSecretBytes) || taken && got != strings.Repeat("k", length) {
			t.Errorf("%d characters were read as %d bytes (%v), and taken is %v", length, len(got), err, taken)
		}
		read.Close()
	}
}
