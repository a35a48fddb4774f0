// One URL whose name has several addresses.

package leaseflow_test

import (
	"io"
	"net"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"leaseflow"
)

func TestANameIsFollowedPastAddressesThatHangOrAreDeadAndToNewOnes(t *testing.T) {
	c := startCluster(t, "--tls")
	port := strings.TrimPrefix(c.urls[0], "https://127.0.0.1")
	hung, err := net.Listen("tcp", "127.0.0.2"+port)
	ok(t, err)
	defer hung.Close()
	later, err := net.Listen("tcp", "127.0.0.4"+port)
	ok(t, err)
	defer later.Close()
	go func() {
		for client, err := later.Accept(); err == nil; client, err = later.Accept() {
			if onward, err := net.Dial("tcp", strings.TrimPrefix(c.urls[1], "https://")); err == nil {
				pass := func(to, from net.Conn) { _, _ = io.Copy(to, from); to.Close() }
				go pass(client, onward)
				go pass(onward, client)
			}
		}
	}()
	var ips atomic.Value
	token := c.operate("tokens", "create", "go", "--scopes", "run,read")
	by := func(name string, isPlain bool) *leaseflow.Client {
		config := at("https://" + name + port)
		config.Token, config.CAFile, config.DisableBatching = token, filepath.Join(c.dir, "certs/ca.pem"), isPlain
		client := connect(t, config)
		leaseflow.ServeNames(client, func() []string { return ips.Load().([]string) })
		return client
	}

	// The certificate names this address, but not that name.
	ips.Store([]string{"127.0.0.1"})
	_, err = increment(by("stranger.test", false), "paid")
	equal(t, []any{refusal(t, err), strings.Contains(err.Error(), "not stranger.test")}, []any{"bad_address", true})

	ips.Store([]string{"127.0.0.2", "127.0.0.3", "127.0.0.1"})
	var clients []*leaseflow.Client
	for index := 0; index < 6; index++ {
		clients = append(clients, by("localhost", index%2 == 0))
		counts(t, 1+index, clients[index], "paid")
	}
	ips.Store([]string{"127.0.0.4", "127.0.0.3", "127.0.0.1"})
	c.workers[0].signal(syscall.SIGKILL)
	for index, client := range clients {
		counts(t, 7+index, client, "paid")
	}
}
