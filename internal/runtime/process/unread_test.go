package process

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/abi"
)

// The test is the server, and its handler fails in mid-answer. As Jetty does, it sends
// chunks unless it was told that the connection ends, and then nothing shows that a part is missing.
func TestHalfAnAnswerToARequestWithABodyIsNotPassedOn(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			if request, err := http.ReadRequest(bufio.NewReader(conn)); err == nil {
				io.Copy(io.Discard, request.Body)
				switch {
				case request.Close:
					io.WriteString(conn, "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\nseat 1")
				case request.URL.Path == "/whole":
					io.WriteString(conn, "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n6\r\nseat 1\r\n0\r\n\r\n")
				default:
					io.WriteString(conn, "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n6\r\nseat 1\r\n")
				}
			}
			conn.Close()
		}
	}()
	c := client{maxBodyBytes: 100, dial: func(time.Time) (connection, error) {
		return net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	}}
	post := func(uri, body string) error {
		_, _, err := c.do(t.Context(), nil, abi.AppendRequest(nil, "POST", uri, "", nil, []byte(body)), time.Now().Add(time.Minute))
		return err
	}
	for _, body := range []string{`{"seats":2}`, "GET /log HTTP/1.1\r\n\r\n"} {
		if post("/half", body) == nil {
			t.Errorf("half of the answer to %q was passed on", body)
		}
	}
	if err := post("/whole", `{"seats":2}`); err != nil {
		t.Error(err)
	}
}

func TestWhichBodiesMayHideARequest(t *testing.T) {
	for body, want := range map[string]bool{
		"":                                     false,
		`{"button":"GET TICKETS"}`:             false,
		"GET YOUR TICKETS\nhttp://shop/\n":     false,
		"GET /after-clone":                     false, // the spoiler keeps the connection's end from ending the line
		"POST /after-clone HTTP/1.1":           true,
		"seats=2POST\xa0/\x85HTTP/1.0\n\n":     true,
		"GET /admin\r\nForktree-Seed: 1\r\n\n": true,
		"x\nseats=2GET\x1f /admin \xa0\n\n":    true,
	} {
		if mayHideRequest([]byte(body)) != want {
			t.Errorf("%q: want %v", body, want)
		}
	}
}

func TestWhichCommandsArePHPsOwnServer(t *testing.T) {
	for command, want := range map[string]bool{
		"php -S 0.0.0.0:8080":                           true,
		"/usr/bin/php8.2 -q -d a=b -t www -S :80 a.php": true,
		"php server.php -S 0.0.0.0:8080":                false,
		"php -f server.php -S":                          false,
		"php -d -S server.php":                          false,
		"php-proxy -S 0.0.0.0:8080":                     false,
		"python3 -S server.py":                          false,
		"":                                              false,
	} {
		if isPHPsOwnServer(strings.Fields(command)) != want {
			t.Errorf("%q: want %v", command, want)
		}
	}
}
