package catalog

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/forktree/forktree/internal/control/catalog/voter"
	"github.com/forktree/forktree/internal/peer/identity"
	"github.com/forktree/forktree/internal/peer/transport"
	"github.com/forktree/forktree/internal/sys/poll"
)

// On votersProtocol a node sends the voters, as JSON, and hangs up.
const votersProtocol = "voters/1"

// DiskReserve returns the bytes that must stay free on the disk of another folder, for the voter in Config.Dir if it has one.
func DiskReserve(dir, other string) int64 { return voter.DiskReserve(dir, other) }

// openEmbedded finds the voters, and starts this node's if it is one.
func (c *Catalog) openEmbedded(ctx context.Context, config Config, formerPeers []string) (err error) {
	if config.Transport == nil {
		return errors.New("embedded etcd needs a transport")
	}
	voters := config.Voters
	if len(voters) == 0 && len(config.Join) == 0 {
		voters = map[string]string{c.self.Name: c.self.PeerAddr}
	} else if len(voters) == 0 {
		if voters, err = c.discover(ctx, config.Join, formerPeers); err != nil {
			return err
		}
	}
	if err := voter.CheckVoters(voters); err != nil {
		return err
	}
	config.Transport.Handle(votersProtocol, func(conn net.Conn, _ string) {
		defer conn.Close()
		conn.SetDeadline(time.Now().Add(maxPatience))
		io.WriteString(conn, encode(voters)) // whoever misses it asks again
	})
	servers := &voterServers{transport: config.Transport, addrs: voters, names: slices.Sorted(maps.Keys(voters))}
	c.endpoints, c.voters = servers, voters
	if servers.first = slices.Index(servers.names, c.self.Name); servers.first < 0 {
		servers.first = rand.N(len(voters))
		return nil
	}
	c.voter, err = voter.Start(voter.Config{
		Name: c.self.Name, Dir: config.Dir, Voters: voters, Transport: config.Transport,
		Recover: config.Recover, AcceptLoss: config.AcceptLoss, Log: c.log, Fail: c.end,
	})
	if servers.own = c.voter; err == nil {
		config.Transport.Handle(standingProtocol, c.serveStanding)
	}
	return err
}

// discover asks the addresses in turn, until one knows the voters. Once all
// those to join have failed, it tries former peers as well.
func (c *Catalog) discover(ctx context.Context, join, formerPeers []string) (map[string]string, error) {
	strangers := map[string]bool{}
	for turn, first := 0, rand.N(len(join)); ; turn++ {
		addr := join[(first+turn)%len(join)]
		voters, err := c.askForVoters(ctx, addr, min(maxPatience, minPatience*time.Duration(1+turn/len(join))))
		if err == nil {
			return voters, nil
		}
		if errors.Is(err, identity.ErrStranger) {
			if strangers[addr] = true; len(strangers) == len(nodeSet(join)) {
				return nil, err
			}
		}
		if turn+1 >= len(join) && len(formerPeers) > 0 {
			if voters, err := c.askForVoters(ctx, formerPeers[rand.N(len(formerPeers))], minPatience); err == nil {
				return voters, nil
			}
		}
		if turn%32 == 8 {
			c.log.Warn("no address to join answers; still trying", "err", err)
		}
		longest := time.Duration(min(1+turn/len(join), 20)) * 50 * time.Millisecond
		if !poll.Sleep(ctx, rand.N(longest)) {
			return nil, fmt.Errorf("no address to join answers (%v): %w", err, ctx.Err())
		}
	}
}

func (c *Catalog) askForVoters(ctx context.Context, addr string, patience time.Duration) (voters map[string]string, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	err = c.converse(ctx, "", addr, votersProtocol, func(conn net.Conn) (err error) {
		voters, err = readVoters(conn)
		return err
	})
	return voters, err
}

func readVoters(r io.Reader) (voters map[string]string, err error) {
	if err := json.NewDecoder(io.LimitReader(r, 1<<16)).Decode(&voters); err != nil {
		return nil, err
	}
	return voters, voter.CheckVoters(voters)
}

type voterServers struct {
	transport *transport.Transport
	addrs     map[string]string
	names     []string
	own       *voter.Voter // optional
	first     int          // this node if it votes, else random, to spread the fleet
}

func (v *voterServers) count() int { return len(v.names) }

func (v *voterServers) dial(ctx context.Context, turn int, seen voter.Seen) (*grpc.ClientConn, error) {
	i := (v.first + turn) % len(v.names)
	var conn net.Conn
	var err error
	if i == v.first && v.own != nil {
		conn, err = v.own.DialLocal(ctx, seen)
	} else {
		conn, err = voter.Dial(ctx, v.transport, v.names[i], v.addrs[v.names[i]], seen)
	}
	if err != nil {
		return nil, err
	}
	return overConn(v.names[i], conn)
}

// overConn speaks gRPC on a connection that is secure already. gRPC gets no
// second one: a server is checked anew whenever it is dialled.
func overConn(target string, conn net.Conn) (*grpc.ClientConn, error) {
	unused := make(chan net.Conn, 1)
	unused <- conn
	take := func(context.Context, string) (net.Conn, error) {
		select {
		case conn := <-unused:
			return conn, nil
		default:
			return nil, net.ErrClosed
		}
	}
	// Closes the connection if the session ends before gRPC has taken it.
	time.AfterFunc(2*maxPatience, func() {
		if conn, err := take(context.Background(), ""); err == nil {
			conn.Close()
		}
	})
	return newClientConn(target, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithContextDialer(take))
}
