package demo

import (
	"context"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/tool/tamper"
)

// webFiles holds the page. `npm run bundle` in sdk/typescript writes web/generated.
//
//go:embed web
var webFiles embed.FS

const maxSignUpBytes = 1024

// Serve runs the social app on listener until ctx is canceled. It prints the page's URL to output.
func (d *Demo) Serve(ctx context.Context, listener net.Listener, output io.Writer) error {
	client, err := proofjoin.Open(d.Cluster.ManifestPath(), proofjoin.Options{})
	if err != nil {
		return err
	}
	defer client.Close()
	admin, err := proofjoin.LoadKey(d.Cluster.AdminKeyPath())
	if err != nil {
		return err
	}
	app := &socialApp{session: client.NewSession(), admin: admin, dataset: d.Dataset}
	if err := app.importSampleData(ctx); err != nil {
		return fmt.Errorf("import the sample data: %w", err)
	}
	handler, err := d.newHandler(app)
	if err != nil {
		return err
	}
	server := &http.Server{Handler: handler, ReadHeaderTimeout: 10 * time.Second}
	fmt.Fprintf(output, "\nOpen http://%s in a browser. Press Ctrl-C to stop.\n", listener.Addr())
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return server.Serve(listener) })
	group.Go(func() error {
		app.simulateLikes(ctx, output)
		return server.Close()
	})
	if err := group.Wait(); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// newHandler serves the replicas under the page's own origin, so that one port is enough. Replica
// N is at /replicas/N, and the first one also lies at /lying/ATTACK.
func (d *Demo) newHandler(app *socialApp) (http.Handler, error) {
	mux := http.NewServeMux()
	var proxyErr error
	addProxy := func(prefix, endpoint string, attack tamper.Attack) {
		proxy, err := tamper.NewProxy(endpoint)
		if proxyErr = errors.Join(proxyErr, err); err == nil {
			proxy.SetAttack(attack)
			mux.Handle("POST "+prefix+"/v1/", http.StripPrefix(prefix, proxy))
		}
	}
	for index, endpoint := range d.Manifest.Endpoints {
		addProxy(fmt.Sprint("/replicas/", index), endpoint, nil)
	}
	for name, attack := range map[string]tamper.Attack{
		"omit": tamper.Omit("posts"), "inject": tamper.Inject("posts"), "swap": tamper.Swap("posts"), "replay": tamper.Rewind(),
	} {
		addProxy("/lying/"+name, d.Manifest.Endpoints[0], attack)
	}
	files, err := fs.Sub(webFiles, "web")
	mux.Handle("GET /", http.FileServerFS(files))
	mux.HandleFunc("GET /config.json", func(writer http.ResponseWriter, _ *http.Request) {
		writeJSON(writer, map[string]any{"cluster": json.RawMessage(d.Manifest.Marshal()), "topics": listTopics()})
	})
	mux.HandleFunc("POST /sign-up", app.serveSignUp)
	return http.NewCrossOriginProtection().Handler(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
		mux.ServeHTTP(writer, request)
	})), errors.Join(proxyErr, err)
}

// serveSignUp plays an app's sign-up service: it creates an account for the public key in the body.
func (a *socialApp) serveSignUp(writer http.ResponseWriter, request *http.Request) {
	var key proofjoin.PublicKey
	if err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxSignUpBytes)).Decode(&key); err != nil {
		http.Error(writer, "the body is not a public key as a JSON string: "+err.Error(), http.StatusBadRequest)
		return
	}
	owner := fmt.Sprint("guest", a.guestCount.Add(1))
	account := proofjoin.Account{Owner: owner, Keys: []proofjoin.PublicKey{key}}
	if _, err := a.session.Write(request.Context(), a.admin, proofjoin.CreateAccount(account)); err != nil {
		http.Error(writer, err.Error(), http.StatusBadGateway)
		return
	}
	writeJSON(writer, owner)
}

func writeJSON(writer http.ResponseWriter, value any) {
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(value) // An error means that the client has gone.
}
