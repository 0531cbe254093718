package process_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/poll"
	"github.com/forktree/forktree/internal/testenv"
)

// runBeside starts a server, and waits until it listens at an address.
func runBeside(t *testing.T, address, tool string, args ...string) {
	server := exec.CommandContext(t.Context(), testenv.Tool(t, tool), args...)
	if server.Dir = t.TempDir(); server.Start() != nil {
		t.Fatal(tool, "did not start")
	}
	t.Cleanup(func() { server.Wait() })
	for until := time.Now().Add(2 * time.Minute); time.Until(until) > 0 && poll.Sleep(t.Context(), 50*time.Millisecond); {
		if conn, err := net.Dial("tcp", address); err == nil {
			conn.Close()
			return
		}
	}
	t.Fatal(tool, "does not listen")
}

func allowing(host string) func(*manifest.Function) {
	return func(fn *manifest.Function) { fn.AllowHosts = append(fn.AllowHosts, host) }
}

func TestRubysRedisClientVouchesForItsOwnConnections(t *testing.T) {
	needPackages(t, "ruby-redis")
	port := fmt.Sprint(claimOnePort(t))
	runBeside(t, "127.0.0.1:"+port, "redis-server", "--bind", "127.0.0.1", "127.0.0.2", "--protected-mode", "no", "--port", port, "--save", "")
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	broker := must(tls.Listen("tcp", "127.0.0.1:0", certified.TLS))
	t.Cleanup(func() { broker.Close() })
	go func() {
		for conn, err := broker.Accept(); err == nil; conn, err = broker.Accept() {
			go func() { io.Copy(conn, conn); conn.Close() }()
		}
	}()
	brokersPort := fmt.Sprint(broker.Addr().(*net.TCPAddr).Port)
	deploy := func(options, code, refusal string) func(*testing.T) {
		return func(t *testing.T) {
			s, err := deployRack(t, `require 'redis'; require 'openssl'
def connect = Redis.new(host: 'localhost', port: `+port+options+`)
REDIS = connect
REDIS.set('price', 70)
def price = REDIS.watch('price') { REDIS.multi { |all| all.get('price') }.first }
`+code, allowing("localhost:"+port), allowing("localhost:"+brokersPort))
			expectPrice(t, s, err, refusal)
		}
	}
	inParallel(t, map[string]func(*testing.T){
		"one that never tries again, as Rails' cache": deploy(", reconnect_attempts: 0", "", ""),
		"a subscription": deploy("", `KEPT = REDIS.get('price')
Thread.new { connect.subscribe('prices') { |on| on.message { |_, price| KEPT.replace(price) } } }`, "misses every notification"),
		"another host with its port": func(t *testing.T) {
			s, err := deployRack(t, `require 'redis'
REDIS, BARE = Redis.new(host: 'localhost', port: `+port+`), TCPSocket.new('127.0.0.2', `+port+`)
def price = REDIS.echo(70)
price; BARE.write("PING\r\n"); BARE.gets`, allowing("localhost:"+port), allowing("127.0.0.2:"+port))
			expectPrice(t, s, err, "did not replace them all")
		},
		"another host under TLS": deploy("", `BROKER = OpenSSL::SSL::SSLSocket.new(TCPSocket.new('localhost', `+brokersPort+`)).connect
BROKER.puts 'hello'; BROKER.gets`, "did not replace them all"),
	})
}

// ownMySQL returns the address of a new server, which has a loopback address of its own.
func ownMySQL(t *testing.T, port string) string {
	needPackages(t, "mariadb-server-core", "ruby-mysql2", "ruby-activerecord")
	address := fmt.Sprintf("127.33.%d.%d", rand.N(256), 1+rand.N(254))
	data := must(os.MkdirTemp("", "mysql")) // a socket's path must be short
	t.Cleanup(func() { os.RemoveAll(data) })
	runBeside(t, address+":"+port, "mariadbd", "--no-defaults", "--user=root", "--datadir="+data, "--socket="+filepath.Join(data, "socket"),
		"--bind-address="+address, "--port="+port, "--skip-grant-tables", "--skip-name-resolve", "--skip-innodb", "--default-storage-engine=Aria")
	return address
}

const onMySQL = `require 'active_record'
ActiveRecord::Base.establish_connection(adapter: 'mysql2', host: ENV['MYSQL'], port: ENV['MYSQL_PORT'])
def lend(&block) = ActiveRecord::Base.connection_pool.with_connection(&block)
def price = lend { |c| c.select_value('select 70') }
price
`

func TestMySQLIsKnownOnAnyPort(t *testing.T) {
	const port = "3307"
	address := ownMySQL(t, port)
	mysql := func(fn *manifest.Function) {
		fn.AllowHosts, fn.Env["MYSQL"], fn.Env["MYSQL_PORT"] = []string{address + ":" + port}, address, port
	}
	inRuby := func(code, refusal string) func(*testing.T) {
		return func(t *testing.T) {
			s, err := deployRack(t, code, mysql)
			expectPrice(t, s, err, refusal)
		}
	}
	inParallel(t, map[string]func(*testing.T){
		"Active Record": inRuby(onMySQL, ""),
		"with a lock":   inRuby(onMySQL+`lend { |c| c.get_advisory_lock('leader') }`, "takes an advisory lock"),
		"a job that waits for the greeting": func(t *testing.T) {
			_, _, err := deployShop(t, nil, `def job():
    with socket.create_connection((os.environ["MYSQL"], os.environ["MYSQL_PORT"])) as conn: conn.recv(999)
job(); every(3600, job)`, mysql)
			if !strings.Contains(fmt.Sprint(err), "background_hosts: [") {
				t.Errorf("the deploy ended with %v", err)
			}
		},
	})
}

func TestActiveRecordVouchesForItsOwnConnections(t *testing.T) {
	postgres, address := encryptedPostgres(t), ownMySQL(t, "3306")
	mysql := func(fn *manifest.Function) {
		fn.AllowHosts, fn.Env["MYSQL"] = append(fn.AllowHosts, address+":3306"), address
	}
	const bareMySQL = `require 'mysql2'; KEPT = Mysql2::Client.new(host: ENV['MYSQL'])`
	deploy := func(code, refusal string) func(*testing.T) {
		return func(t *testing.T) {
			s, err := deployRack(t, code, postgres, mysql)
			expectPrice(t, s, err, refusal)
		}
	}
	inParallel(t, map[string]func(*testing.T){
		"on MySQL":                         deploy(onMySQL, ""),
		"on MySQL with a lock":             deploy(onMySQL+`lend { |c| c.get_advisory_lock('leader') }`, "takes an advisory lock"),
		"on MySQL beside a bare one":       deploy(onMySQL+bareMySQL, "did not replace them all"),
		"on PostgreSQL beside MySQL's own": deploy(activeRecord+bareMySQL, "did not replace them all"),
		"with a hostaddr":                  deploy(`ENV['DATABASE'] = ENV['DATABASE'].sub('localhost', 'primary.internal') + '&hostaddr=127.0.0.1'`+"\n"+activeRecord, ""),
		"beside a lock with a hostaddr": deploy(activeRecord+`LEAD = PG.connect(ENV['DATABASE'].sub('localhost', 'primary.internal') + '&hostaddr=127.0.0.1')
LEAD.exec('select pg_try_advisory_lock(1)')`, "advisory lock"),
		"with a LISTEN": deploy(activeRecord+`Thread.new { loop { lend { |c| c.execute('LISTEN prices'); c.raw_connection.wait_for_notify } rescue sleep 0.1 } }`,
			"misses every notification"),
	})
}
