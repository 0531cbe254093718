package gateway

import (
	"bufio"
	"io"
	"net/http/httputil"
	"regexp"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/forktree/forktree/internal/abi"
)

func TestSpaceMayComeBeforeAChunksExtension(t *testing.T) {
	raw := post + "Transfer-Encoding: chunked\r\n\r\n2 ;a\r\nok\r\n1\t; b = c\r\n!\r\n0 ;d\r\n\r\n"
	call(t, serve(t, echo), raw).expect(t, "POST", 200, "ok!")
}

func TestOnlyTheSpaceBeforeAColonIsDroppedFromAnAnswer(t *testing.T) {
	s := serve(t, func(x *Exchange) {
		x.answer(abi.Response{Status: 200, Header: []abi.Field{{Name: "Set-Cookie ", Value: "cart=7"}, {Name: "Transfer-Encoding\t", Value: "chunked"}}})
	})
	if answer := call(t, s, get).expect(t, "GET", 200, ""); answer.Header.Get("Set-Cookie") != "cart=7" || answer.TransferEncoding != nil {
		t.Errorf("got %v, in %v", answer.Header, answer.TransferEncoding)
	}
}

// FuzzChunks wants the verdict of net/http, and the same end, unless there is space before an extension.
func FuzzChunks(f *testing.F) {
	for _, raw := range []string{
		"2\r\nok\r\n0\r\nrest", "2;a=b\r\nok\r\n00 \r\n", "2\nok\r\n0\r\n", "2\r\nokk\r\n0\r\n", "2\r\nok\n0\r\n", "+2\r\nok\r\n0\r\n", "0x2\r\nok\r\n0\r\n",
		" 2\r\nok\r\n0\r\n", "2;a\rb\r\nok\r\n0\r\n", "ffffffffffffffff\r\n", "00000000000000002\r\nok\r\n0\r\n", "2\r\no", "\r\n", "1_0\r\n",
		strings.Repeat("1;"+strings.Repeat("a", 1000)+"\r\nx\r\n", 20) + "0\r\n",
	} {
		f.Add(raw)
	}
	spaced := regexp.MustCompile(`[ \t];`)
	f.Fuzz(func(t *testing.T, raw string) {
		theirs := bufio.NewReader(strings.NewReader(raw))
		want, refusal := io.ReadAll(httputil.NewChunkedReader(theirs))
		wantRest, _ := io.ReadAll(theirs)
		for _, sent := range []io.Reader{strings.NewReader(raw), iotest.OneByteReader(strings.NewReader(raw))} {
			ours := bufio.NewReader(sent)
			got, err := io.ReadAll(&chunkReader{in: ours})
			rest, _ := io.ReadAll(ours)
			if refusal == nil && (err != nil || string(got) != string(want) || string(rest) != string(wantRest)) ||
				refusal != nil && err == nil && !spaced.MatchString(raw) {
				t.Errorf("got %q, %v; want %q, %v", got, err, want, refusal)
			}
		}
	})
}
