package leaseflow

import (
	"context"
	"errors"
	"testing"
)

func TestANameIsLookedUpInASCII(t *testing.T) {
	for url, want := range map[string]string{
		"https://bücher.test:1": "xn--bcher-kva.test",
		"http://BÜCHER.test":    "xn--bcher-kva.test",
		"http://my_workers:1":   "my_workers",
	} {
		client, err := New(Config{URLs: []string{url}})
		if err != nil {
			t.Fatal(err)
		}
		var asked string
		client.hosts[0].lookUp = func(_ context.Context, name string) ([]string, error) {
			asked = name
			return nil, errors.New("no such host")
		}
		LookUpNow(client)
		client.Close()
		if asked != want {
			t.Fatalf("for %s it looked up %q", url, asked)
		}
	}
}
