package clientaddress

import (
	"bytes"
	"net/netip"
	"testing"
)

func TestFindClientReadsOnlyWhatTrustedProxiesWrote(t *testing.T) {
	proxies, err := ParseTrustedProxies([]string{"10.0.0.0/24", "2001:db8:1::1", "::ffff:10.1.1.1"})
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct{ peer, lines, expected string }{
		{"192.0.2.1", "192.0.2.9", "192.0.2.1"},
		{"192.0.2.1", "192.0.2.9, 10.0.0.1", "192.0.2.1"},
		{"2001:db8:1::2", "192.0.2.9", "2001:db8:1::2"},
		{"10.0.0.1", "192.0.2.1", "192.0.2.1"},
		{"::ffff:10.0.0.1", "2001:db8::1", "2001:db8::1"},
		{"10.1.1.1", "192.0.2.1:5000", "192.0.2.1"},
		{"2001:db8:1::1", "[2001:db8::1]:5000", "2001:db8::1"},
		{"10.0.0.1", "192.0.2.9, 192.0.2.1", "192.0.2.1"},
		{"10.0.0.1", "192.0.2.9\n192.0.2.1", "192.0.2.1"},
		{"10.0.0.1", "192.0.2.9,10.0.0.3,192.0.2.1\n10.0.0.2", "192.0.2.1"},
		{"10.0.0.1", "10.0.0.2", "10.0.0.2"},
		{"10.0.0.1", "192.0.2.9, unknown", "10.0.0.1"},
		{"10.0.0.1", "192.0.2.9,", "10.0.0.1"},
		{"10.0.0.1", "192.0.2.9\n", "10.0.0.1"},
		{"10.0.0.1", "", "10.0.0.1"},
	} {
		actual := proxies.FindClient(netip.MustParseAddr(test.peer), bytes.Split([]byte(test.lines), []byte("\n")))
		if actual.String() != test.expected {
			t.Errorf("the client of %q from %s is %s, expected %s", test.lines, test.peer, actual, test.expected)
		}
	}
}

func TestParseTrustedProxiesRefusesWhatNamesNoProxy(t *testing.T) {
	for _, text := range []string{"", "proxy.example", "10.0.0.1:80", "10.0.0.0/33", "0.0.0.0/0", "::/0", "::ffff:10.0.0.0/120"} {
		if _, err := ParseTrustedProxies([]string{text}); err == nil {
			t.Errorf("%q was accepted, expected an error", text)
		}
	}
}
