package cli

import (
	"log/slog"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/forktree/forktree/internal/node"
	"github.com/forktree/forktree/internal/plan/fencing"
	"github.com/forktree/forktree/internal/serve/gateway"
)

// productionFlags are those of `node` that docs/operations.md and docs/gateway.md explain.
func productionFlags(c *node.Config, logFormat *string) *pflag.FlagSet {
	flags := pflag.NewFlagSet("production", pflag.ContinueOnError)
	flags.SortFlags = false
	// HTTPS protects buyers' traffic; its cost was not measured. It is off because it needs the operator's certificates.
	// Turn it on unless a balancer ends TLS on a trusted network. See journal/bugs/bug-i7-one-bad-certificate-pair.md.
	flags.StringArrayVar(&c.GatewayCerts, "gateway-cert", nil, "PEM `file` of a certificate chain, which makes the gateway speak HTTPS; may be repeated")
	flags.StringArrayVar(&c.GatewayKeys, "gateway-key", nil, "`file` of its key; renewing the two needs no restart")
	// With a host name or a domain a function gets its paths unchanged, so its links work. That was not measured apart;
	// journal/decisions/draining.md has the cost. Both are off because the names are the operator's. Set one to serve browsers.
	flags.StringToStringVar(&c.Hosts.Functions, "host", nil, "serve a function at a host name, as `HOST=FUNCTION`; may be repeated")
	flags.StringVar(&c.Hosts.Domain, "domain", "", "serve every function at its own name under this domain")
	// This lets admission tell a balancer's buyers from its bots; its own gain was not measured. A flood cost 28 to 98% of
	// buyers with no fair admission, and under 1% with it, also behind a balancer; runs on starved nodes lost up to 36%.
	// It is off because anyone in that network can claim any address. Name every balancer. See journal/decisions/fair-admission.md.
	flags.Func("trusted-proxy", "`network` of load balancers that are believed about their clients, as in 10.0.0.0/24; may be repeated", func(text string) error {
		network, err := netip.ParsePrefix(text)
		c.TrustedProxies.Networks = append(c.TrustedProxies.Networks, network)
		return err
	})
	flags.StringVar(&c.TrustedProxies.Header, "proxy-header", gateway.XForwardedFor, "where they name the client: x-forwarded-for, forwarded or proxy-protocol")
	// This tells apart buyers who share an address; the gain was not measured. It is off because a bot can change the header
	// with each request. Use it if the proxy sets or verifies one. journal/decisions/fair-admission.md has what such buyers lose.
	flags.StringVar(&c.ClientHeader, "client-header", "", "tell clients apart by this `header` and not by their addresses; the proxy in front must vouch for it")
	flags.Int64Var(&c.ClientMemoryMB, "client-memory-mb", 0,
		"memory for clients' connections, requests and answers (default 96, and a sixteenth of the machine's for connections)")
	flags.Int64Var(&c.StreamMemoryMB, "stream-memory-mb", gateway.DefaultStreamMemory>>20,
		"memory for open streams, such as WebSockets and downloads; near it new ones are refused")
	// This lets HAProxy send a starved node fewer buyers; with three of 16 starved, the lab lost 0.3% for 14%. It is off because only
	// HAProxy asks, and it takes a port. Turn it on behind deploy/haproxy.cfg. See journal/decisions/weights.md.
	flags.StringVar(&c.WeightListen, "weight-listen", "", "address at which HAProxy's agent check reads the node's weight")
	flags.DurationVar(&c.DrainDelay, "drain-delay", 10*time.Second, "on SIGTERM, the time that a load balancer needs to see /readyz fail")
	flags.DurationVar(&c.DrainTimeout, "drain-timeout", 30*time.Second, "on SIGTERM, the longest wait for others to take over")
	// Fencing frees a dead node's share of the quota. With a third of nine nodes lost, 29.5% of the load was lost without it
	// (one run). With it nothing was, from 10 s on, in 9 runs of 14; the others lost up to 56%, on a busy machine. It is off
	// because only the operator can supply a command that is sure, and a wrong one breaks the quota. It can also power off a
	// node that only buyers still reach. Turn it on where sales run at a full quota and machines can be powered off
	// remotely. See journal/decisions/fencing.md and journal/bugs/bug-j7-a-node-that-only-buyers-reach.md.
	flags.StringVar(&c.FenceCommands.PowerOff, "fence-command", "", "`program` that is given a dead node's name, site and host, and succeeds once that machine is off; its quota is then used again")
	// This frees the share of a whole dead site too; that gain was not measured. It is off for want of such a command. Give
	// it if a machine's power can be read from outside its site. See journal/decisions/fencing.md.
	flags.StringVar(&c.FenceCommands.Confirm, "fence-confirm-command", "", "the same for a `program` that stops nothing, and so may also be run when a whole site is silent")
	flags.DurationVar(&c.FenceAfter, "fence-after", fencing.DefaultPatience, "how long a node must have been silent before either is run")
	// This spares Prometheus the API token. It is off because the port shows names and counts to anyone. Use it on a private
	// network. The gain was not measured; journal/decisions/draining.md has the cost of metrics.
	flags.StringVar(&c.MetricsListen, "metrics-listen", "", "address for Prometheus to scrape without a token")
	// Traces show where a request spent its time. They are off because they need a collector. Turn them on if there is one.
	// Their cost was measured only while off, and was within the noise. See journal/decisions/draining.md.
	flags.StringVar(&c.Tracing.Endpoint, "otlp-endpoint", "", "send traces to this OpenTelemetry collector's gRPC port, as in http://collector:4317")
	flags.Float64Var(&c.Tracing.Ratio, "trace-ratio", 0.001, "the share to trace of requests that bring no traceparent")
	flags.StringVar(logFormat, "log-format", "text", "text or json")
	return flags
}

func resolveProduction(c *node.Config, logFormat string, level slog.Level) error {
	switch {
	case logFormat != "text" && logFormat != "json":
		return usagef("--log-format must be text or json")
	case len(c.GatewayCerts) != len(c.GatewayKeys):
		return usagef("give one --gateway-key for each --gateway-cert, in the same order")
	case !slices.Contains([]string{gateway.XForwardedFor, gateway.Forwarded, gateway.ProxyProtocol}, c.TrustedProxies.Header):
		return usagef("--proxy-header must be x-forwarded-for, forwarded or proxy-protocol")
	case c.TrustedProxies.Header != gateway.XForwardedFor && len(c.TrustedProxies.Networks) == 0:
		return usagef("--proxy-header is read only from a --trusted-proxy; name its network")
	case c.StreamMemoryMB < 1 || c.StreamMemoryMB > 1<<24:
		return usagef("--stream-memory-mb must be from 1 to 16777216")
	case c.ClientMemoryMB < 0:
		return usagef("--client-memory-mb must not be negative")
	case c.Tracing.Ratio < 0 || c.Tracing.Ratio > 1:
		return usagef("--trace-ratio must be from 0 to 1")
	case c.DrainDelay < 0 || c.DrainTimeout < c.DrainDelay:
		return usagef("--drain-delay must be from 0 to --drain-timeout")
	case c.FenceAfter < 0:
		return usagef("--fence-after cannot be negative")
	}
	if err := c.FenceCommands.Check(); err != nil {
		return usagef("%w", err)
	}
	if logFormat == "json" {
		c.Log = slog.New(slog.NewJSONHandler(nodeLog, &slog.HandlerOptions{Level: level}))
	}
	functions := map[string]string{}
	for host, function := range c.Hosts.Functions {
		if strings.ContainsAny(host, ":/*") {
			return usagef("--host takes a plain name such as shop.example.com, not %q; for a wildcard use --domain", host)
		}
		functions[strings.ToLower(host)] = function
	}
	c.Hosts.Functions, c.Hosts.Domain = functions, strings.ToLower(strings.Trim(c.Hosts.Domain, "."))
	return nil
}
