package leaseflow

import "testing"

func TestAdviceWithNoURLRetractsARoute(t *testing.T) {
	client, _ := New(Config{URLs: []string{"http://127.0.0.1:1"}})
	known, oslo := &client.routes, pattern{"pay", "city", "oslo"}
	for _, url := range []string{"http://127.0.0.1:1", "stranger", ""} {
		known.learn(&advice{oslo, url, 9})
		if _, isKept := known.learned[oslo]; isKept != (url != "") {
			t.Fatalf("after advice for %q, that it has a route is %v", url, isKept)
		}
	}
}

func TestAdviceCountsOnlyForTheAddressesThatTheNameHas(t *testing.T) {
	client, _ := New(Config{URLs: []string{"https://workers.test:1"}})
	defer client.Close()
	ips := []string{"127.0.0.2", "::1"}
	ServeNames(client, func() []string { return ips })
	check := func(url string, want bool) {
		LookUpNow(client)
		client.routes.learn(&advice{pattern{value: url}, url, 9})
		if route, isKept := client.routes.learned[pattern{value: url}]; (isKept && route.isFresh()) != want {
			t.Fatalf("that %s has a route is not %v", url, want)
		}
	}
	check("https://127.0.0.2:1", true)
	check("https://[::1]:1/", true)
	check("https://127.0.0.2:2", false)
	check("http://127.0.0.2:1", false)
	check("https://127.0.0.3:1", false)
	ips = []string{"127.0.0.3"}
	check("https://127.0.0.3:1", true)
	check("https://127.0.0.2:1", false)
}
