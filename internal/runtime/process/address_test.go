package process_test

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
)

// ownAddresses lists those of the interfaces, as SIOCGIFCONF has them, less loopback's.
const ownAddresses = `import fcntl, struct
global table
table, asker = ctypes.create_string_buffer(4000), socket.socket()
size = struct.unpack("iP", fcntl.ioctl(asker, 0x8912, struct.pack("iP", len(table), ctypes.addressof(table))))[0]
answer = " ".join(socket.inet_ntoa(table[at + 20:at + 24]) for at in range(0, size, 40) if table[at + 20] != b"\x7f")`

func TestInstancesHavePrivateAddressesThatDifferInTheirLowBits(t *testing.T) {
	t.Parallel()
	s, seen := warmUnruly(t, "pass", "10.1.2.3:5432"), map[[2]byte]bool{} // it never calls that host
	for node := range 2 {
		s.Runtime = process.New(process.Config{NodeNumber: func() int { return node }})
		defer s.Close()
		img := s.whole()
		replica := s.replica(img)
		expect(t, replica, "answer = socket.gethostbyname(socket.gethostname())", ask(t, replica, python(ownAddresses)))
		for _, in := range []runtime.Instance{replica, s.replica(img), s.clone(img), s.clone(img)} {
			listed := ask(t, in, python(ownAddresses))
			address, _ := netip.ParseAddr(listed)
			if !address.IsPrivate() {
				t.Fatalf("an instance has the addresses %q", listed)
			}
			low := [2]byte(address.AsSlice()[2:])
			if seen[low] {
				t.Errorf("two instances have addresses that end like %v", address)
			}
			seen[low] = true
		}
	}
}

func TestServerMayListenOnItsHostName(t *testing.T) {
	t.Parallel()
	fn, artifact := processtest.Unruly(t)
	fn.Env["BEFORE"] = `plain = http.server.ThreadingHTTPServer
http.server.ThreadingHTTPServer = lambda at, handler: plain((os.environ["HOSTNAME"], at[1]), handler)`
	const callsItself = `socket.create_connection((os.environ["HOSTNAME"], int(os.environ["PORT"]))).close()`
	s := warm(t, fn, artifact)
	expect(t, s.clone(s.whole()), callsItself, "")
	expect(t, s.replica(s.whole()), callsItself, "")
}

func TestLookupForIPv4AloneFindsAnAllowedHost(t *testing.T) {
	t.Parallel()
	const lookup = `answer = socket.getaddrinfo("shop.example", 443, socket.AF_INET, flags=socket.AI_ADDRCONFIG)[0][4][0]`
	s := warmUnruly(t, lookup, "shop.example")
	for _, in := range []runtime.Instance{s.clone(s.whole()), s.replica(s.whole())} {
		if got := ask(t, in, python(lookup)); !strings.HasPrefix(got, "127.70.") {
			t.Errorf("got %q", got)
		}
	}
}

func TestSocketToAHostShowsTheInstancesOwnAddress(t *testing.T) {
	t.Parallel()
	s := warmUnruly(t, "pass", "10.1.2.3:5432", "db.example:5432") // to connect a UDP socket sends nothing
	for _, in := range []runtime.Instance{s.clone(s.whole()), s.replica(s.whole())} {
		own := ask(t, in, python(ownAddresses))
		for host, want := range map[string]string{"10.1.2.3": own, "db.example": own, "localhost": "127.0.0.1"} {
			expect(t, in, `probe = socket.socket(type=socket.SOCK_DGRAM); probe.connect(("`+host+`", 5432)); answer = probe.getsockname()[0]`, want)
		}
	}
}

func TestServerThatMayCallHostsReachesItsOwnAddress(t *testing.T) {
	t.Parallel()
	s := warmUnruly(t, `own = socket.create_server(("0.0.0.0", 7000))`, "10.1.2.3:5432", "10.3.2.1:5432", "db.example:5432")
	for _, in := range []runtime.Instance{s.clone(s.whole()), s.replica(s.whole())} {
		const refused = "OSError 111" // within the instance's network, since that port is not allowed
		for host, want := range map[string]string{ask(t, in, python(ownAddresses)): "", "10.1.2.3": refused, "10.3.2.1": refused, "db.example": refused} {
			expect(t, in, `socket.create_connection(("`+host+`", 7000)).close()`, want)
		}
	}
}
