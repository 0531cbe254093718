package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/api/client"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/serve/gateway"
)

type invokeOptions struct {
	data, method, path, node string
	instance                 string
	revision                 int64
	headers                  []string
	include                  bool
	wait                     time.Duration
}

func invokeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "invoke FUNCTION [BODY]",
		Short: "Send a function one request and print its answer",
		Long: `Send a function one request through a node's gateway, and print the answer.
The request is the manifest's sample, with whatever parts you replace. A status
of 400 or above is a failure. With --json, a body that is not UTF-8 is exact
only in body_base64. A private function is reached through the control port.
So is one instance or revision. If the revision has no instance, one is started
for the request alone, within the quota.`,
		Example: `  forktree invoke checkout
  forktree invoke checkout --data @order.json --include
  forktree invoke checkout --revision 3
  forktree invoke checkout --node s1-n0 --json`,
		Args: cobra.RangeArgs(1, 2),
	}
	var o invokeOptions
	flags := cmd.Flags()
	flags.StringVarP(&o.data, "data", "d", "", "the body; @FILE reads a file, and @- standard input")
	flags.StringVarP(&o.method, "method", "X", "", "the HTTP method")
	flags.StringVar(&o.path, "path", "", "the path and query that the function sees")
	flags.StringArrayVarP(&o.headers, "header", "H", nil, "a header, as `'Name: value'` (repeatable)")
	flags.StringVar(&o.node, "node", "", "enter at this node's gateway")
	flags.Int64Var(&o.revision, "revision", 0, "ask this revision, even if it has no traffic")
	flags.StringVar(&o.instance, "instance", "", "ask the instance with this `ID`")
	// The headers show who answered. They are off so that the body can be piped on; ask for them to debug. It has no
	// measurement or journal page.
	flags.BoolVarP(&o.include, "include", "i", false, "print the status and the headers too")
	flags.DurationVar(&o.wait, "wait", 10*time.Second, "ask again for this long while the request is refused with 429")
	asJSON := jsonFlag(cmd)

	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if len(args) == 2 {
			if err := flags.Set("data", args[1]); err != nil {
				return err
			}
		}
		if err := o.checkTarget(cmd); err != nil {
			return err
		}
		cluster, err := clusterClient()
		if err != nil {
			return err
		}
		specs, err := manifests(cmd.Context(), cluster)
		if err != nil {
			return err
		}
		fn, deployed := specs[args[0]]
		if !deployed {
			return noSuchFunction(args[0])
		}
		request := fn.Sample
		if err := o.override(cmd, &request); err != nil {
			return err
		}
		response, body, err := o.deliver(cmd.Context(), cluster, specs, fn.Name, request)
		if err != nil {
			return err
		}
		if err := printResponse(cmd.OutOrStdout(), response, body, o.include, *asJSON); err != nil {
			return err
		}
		if response.StatusCode >= http.StatusBadRequest {
			return fmt.Errorf("the answer's status is %s", response.Status)
		}
		return nil
	}
	return cmd
}

func (o invokeOptions) checkTarget(cmd *cobra.Command) error {
	revision, instance := cmd.Flags().Changed("revision"), cmd.Flags().Changed("instance")
	switch {
	case revision && instance, (revision || instance) && o.node != "":
		return usagef("give only one of --revision, --instance and --node")
	case revision && o.revision < 1:
		return usagef("--revision takes a number from `forktree revisions`")
	case instance && !strings.Contains(strings.Trim(o.instance, "-"), "-"):
		return usagef("--instance takes an id from `forktree tree`")
	}
	return nil
}

// sendDirect renames the headers that the control port would take for its own.
func (o invokeOptions) sendDirect(
	ctx context.Context, cluster *client.Client, function string, request manifest.Request,
) (*http.Response, []byte, error) {
	transport, baseURL, err := cluster.Direct(ctx, function, cmp.Or(o.instance, fmt.Sprint(o.revision)))
	if err != nil {
		return nil, nil, err
	}
	for _, name := range []string{"Authorization", "Host"} {
		request.Header[apiv1.DirectPrefix+name] = request.Header[name]
		request.Header.Del(name)
	}
	return sendBy(ctx, transport, baseURL, request, o.wait)
}

// deliver goes by a gateway, or for a private function, an instance or a revision by the control port.
func (o invokeOptions) deliver(
	ctx context.Context, cluster *client.Client, specs map[string]manifest.Function, function string, request manifest.Request,
) (*http.Response, []byte, error) {
	if o.instance != "" || o.revision != 0 {
		return o.sendDirect(ctx, cluster, function, request)
	}
	if specs[function].Private {
		if o.node != "" {
			return nil, nil, usagef("%s is private, so no node's gateway serves it; leave --node out", function)
		}
		transport, controlURL, err := cluster.Invoker(ctx, function)
		if err != nil {
			return nil, nil, err
		}
		request.Header.Set("Host", cmp.Or(request.Header.Get("Host"), function+abi.CallSuffix))
		return sendBy(ctx, transport, controlURL, request, o.wait)
	}
	members, err := cluster.Members(ctx)
	if err != nil {
		return nil, nil, err
	}
	gateway, err := findGateway(members, o.node)
	if err != nil {
		return nil, nil, err
	}
	if request.Path, err = addressTo(function, request, gateway, members, specs); err != nil {
		return nil, nil, err
	}
	return send(ctx, gateway, request, o.wait)
}

func manifests(ctx context.Context, cluster *client.Client) (map[string]manifest.Function, error) {
	functions, err := cluster.Functions(ctx)
	if err != nil {
		return nil, err
	}
	specs := map[string]manifest.Function{}
	for _, f := range functions {
		var fn manifest.Function
		if err := json.Unmarshal(f.ManifestJson, &fn); err != nil {
			return nil, err
		}
		specs[f.Name] = fn
	}
	return specs, nil
}

// addressTo returns the URI that brings a request to the function. A gateway goes by the request's Host too.
func addressTo(function string, request manifest.Request, gatewayURL string, node *apiv1.MembersResponse, specs map[string]manifest.Function) (string, error) {
	own, err := url.Parse(gatewayURL)
	if err != nil {
		return "", err
	}
	hosts := gateway.Hosts{Functions: map[string]string{}, Domain: node.Domain, Own: own.Hostname()}
	for name, fn := range specs {
		for _, host := range fn.Hosts {
			hosts.Functions[host] = name
		}
	}
	maps.Copy(hosts.Functions, node.Hosts)
	host := cmp.Or(request.Header.Get("Host"), own.Host)
	uri, ok := hosts.URI(host, function, request.Path)
	if !ok {
		return "", fmt.Errorf("at the host %s, %s does not get %s: another function or the gateway would answer; name another with --header 'Host: NAME'", host, function, request.Path)
	}
	return uri, nil
}

func (o invokeOptions) override(cmd *cobra.Command, request *manifest.Request) error {
	if cmd.Flags().Changed("data") {
		body, err := readData(o.data, cmd.InOrStdin())
		if err != nil {
			return err
		}
		request.Body = string(body)
		if request.Method == http.MethodGet {
			request.Method = http.MethodPost
		}
	}
	request.Method = cmp.Or(o.method, request.Method)
	request.Path = "/" + strings.TrimPrefix(cmp.Or(o.path, request.Path), "/")
	if request.Header == nil {
		request.Header = http.Header{}
	}
	given := http.Header{}
	for _, header := range o.headers {
		name, value, ok := strings.Cut(header, ":")
		if !ok {
			return usagef("--header takes 'Name: value', not %q", header)
		}
		given.Add(name, strings.TrimSpace(value))
	}
	maps.Copy(request.Header, given)
	return nil
}

func readData(data string, stdin io.Reader) ([]byte, error) {
	switch file, isFile := strings.CutPrefix(data, "@"); {
	case !isFile:
		return []byte(data), nil
	case file == "-":
		return io.ReadAll(stdin)
	default:
		return os.ReadFile(file)
	}
}

// findGateway defaults to a node that has just shown itself alive.
func findGateway(response *apiv1.MembersResponse, node string) (string, error) {
	node = cmp.Or(node, response.AnsweredBy)
	for _, member := range response.Members {
		if member.Name == node {
			return member.GatewayUrl, nil
		}
	}
	return "", fmt.Errorf("no node is named %q; `forktree status` lists them", node)
}

// send repeats only what the platform refused, since that never ran. A 429
// that names an instance is the function's own answer.
func send(ctx context.Context, gatewayURL string, request manifest.Request, wait time.Duration) (*http.Response, []byte, error) {
	transport := &http.Transport{ResponseHeaderTimeout: 5 * time.Minute, DisableKeepAlives: true}
	return sendBy(ctx, transport, gatewayURL, request, wait)
}

func sendBy(
	ctx context.Context, transport http.RoundTripper, gatewayURL string, request manifest.Request, wait time.Duration,
) (*http.Response, []byte, error) {
	for giveUp := time.Now().Add(wait); ; time.Sleep(250 * time.Millisecond) {
		var connected atomic.Bool
		traced := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected.Store(true) }})
		outgoing, err := http.NewRequestWithContext(traced, request.Method, gatewayURL+request.Path, strings.NewReader(request.Body))
		if err != nil {
			return nil, nil, usageError{err}
		}
		outgoing.Header, outgoing.Host = request.Header, cmp.Or(request.Header.Get("Host"), outgoing.Host)
		response, err := transport.RoundTrip(outgoing)
		if err != nil && !connected.Load() {
			return nil, nil, fmt.Errorf("no connection to %s, so the request was not sent: %w", gatewayURL, err)
		} else if err != nil {
			return nil, nil, fmt.Errorf("no answer from %s, and the function may have run: %w", gatewayURL, err)
		}
		body, err := io.ReadAll(response.Body)
		response.Body.Close()
		refused := response.StatusCode == http.StatusTooManyRequests && response.Header.Get(gateway.InstanceHeader) == ""
		if err != nil || !refused || time.Now().After(giveUp) {
			return response, body, err
		}
	}
}

func printResponse(w io.Writer, response *http.Response, body []byte, include, asJSON bool) error {
	if asJSON {
		answer := map[string]any{"status": response.StatusCode, "header": response.Header, "body": string(body)}
		if !utf8.Valid(body) { // a JSON string cannot hold such bytes
			answer["body_base64"] = body
		}
		return printJSON(w, answer)
	}
	if include {
		fmt.Fprintln(w, response.Proto, response.Status)
		response.Header.Write(w)
		fmt.Fprintln(w)
	}
	if isTerminal(w) && !bytes.HasSuffix(body, []byte("\n")) {
		body = append(body, '\n')
	}
	_, err := w.Write(body)
	return err
}
