package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/forktree/forktree/internal/api/apiv1"
	"github.com/forktree/forktree/internal/api/client"
	"github.com/forktree/forktree/internal/gateway"
	"github.com/forktree/forktree/internal/manifest"
)

type invokeOptions struct {
	data, method, path, node string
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
of 400 or above is a failure.`,
		Example: `  forktree invoke checkout
  forktree invoke checkout --data @order.json --include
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
		cluster, err := clusterClient()
		if err != nil {
			return err
		}
		request, err := sampleRequest(cmd.Context(), cluster, args[0])
		if err != nil {
			return err
		}
		if err := o.override(cmd, &request); err != nil {
			return err
		}
		gateway, err := findGateway(cmd.Context(), cluster, o.node)
		if err != nil {
			return err
		}
		response, body, err := send(cmd.Context(), gateway+"/function/"+args[0], request, o.wait)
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

func sampleRequest(ctx context.Context, cluster *client.Client, name string) (manifest.Request, error) {
	functions, err := cluster.Functions(ctx)
	if err != nil {
		return manifest.Request{}, err
	}
	i := slices.IndexFunc(functions, func(f *apiv1.Function) bool { return f.Name == name })
	if i < 0 {
		return manifest.Request{}, noSuchFunction(name)
	}
	var fn manifest.Function
	err = json.Unmarshal(functions[i].ManifestJson, &fn)
	return fn.Sample, err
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
	for _, header := range o.headers {
		name, value, ok := strings.Cut(header, ":")
		if !ok {
			return usagef("--header takes 'Name: value', not %q", header)
		}
		request.Header.Set(name, strings.TrimSpace(value))
	}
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
func findGateway(ctx context.Context, cluster *client.Client, node string) (string, error) {
	response, err := cluster.Members(ctx)
	if err != nil {
		return "", err
	}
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
func send(ctx context.Context, functionURL string, request manifest.Request, wait time.Duration) (*http.Response, []byte, error) {
	transport := &http.Transport{ResponseHeaderTimeout: 5 * time.Minute, DisableKeepAlives: true}
	for giveUp := time.Now().Add(wait); ; time.Sleep(250 * time.Millisecond) {
		var connected atomic.Bool
		traced := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected.Store(true) }})
		outgoing, err := http.NewRequestWithContext(traced, request.Method, functionURL+request.Path, strings.NewReader(request.Body))
		if err != nil {
			return nil, nil, usageError{err}
		}
		outgoing.Header = request.Header
		response, err := transport.RoundTrip(outgoing)
		if err != nil && !connected.Load() {
			return nil, nil, fmt.Errorf("no connection to %s, so the request was not sent: %w", functionURL, err)
		} else if err != nil {
			return nil, nil, fmt.Errorf("no answer from %s, and the function may have run: %w", functionURL, err)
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
		return printJSON(w, map[string]any{"status": response.StatusCode, "header": response.Header, "body": string(body)})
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
