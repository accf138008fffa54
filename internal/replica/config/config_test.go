package config

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

func TestSaveAndLoad(t *testing.T) {
	directory := t.TempDir()
	saved := &Replica{
		Version: Version, Index: 3, ClientListen: ":1", PeerListen: ":2", AdminListen: "[::1]:3", Peers: []string{"", "a:1"},
		Settings: Settings{Memory: 1<<30 + 1, DrainDelay: Duration(1500 * time.Millisecond), AllowedOrigins: []string{"https://a.example"}},
	}
	if err := saved.Save(directory); err != nil {
		t.Fatal(err)
	}
	if loaded, err := Load(directory); err != nil || !reflect.DeepEqual(loaded, saved) {
		t.Errorf("loaded %+v (%v), expected %+v", loaded, err, saved)
	}
}

func TestLoadOfEditedFiles(t *testing.T) {
	for line, expectedText := range map[string]string{
		`"memory": "1.5 GiB"`:      "",
		`"memory": "much"`:         `size is "much"`,
		`"memory": "0,5 GiB"`:      `line 4: field "memory": size is "0,5 GiB"`,
		`"memory": 4096`:           "found number, expected string",
		`"scrub_rate": "0"`:        `size is "0"`,
		`"log_retention": "0s"`:    `field "log_retention": value is 0`,
		`"max_connections": 0`:     `field "max_connections": value is 0`,
		`"drain_delay": "0s"`:      "",
		`"memory": "1MB"`:          "expected at least 128 MiB",
		`"memroy": "1GiB"`:         "memroy",
		`"drain_delay": "-1s"`:     `duration is "-1s"`,
		`"block_interval": "2s"`:   "expected 20ms to 500ms",
		`"tls_key_file": "a"`:      "must be set together",
		`"peers": ["a:1", "host"]`: "peers[1]",
		`"index": 1, "index": 2`:   "line 4",
		`"index": 1,`:              "line 5",
	} {
		directory := t.TempDir()
		content := "\uFEFF{\r\n\"version\": 1,\r\n\"client_listen\": \":1\", \"peer_listen\": \":2\", \"admin_listen\": \":3\",\r\n" + line + "\r\n}\r\n"
		if err := os.WriteFile(filepath.Join(directory, FileName), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := Load(directory); (err == nil) != (expectedText == "") || err != nil && !strings.Contains(err.Error(), expectedText) {
			t.Errorf("%s: error is %v, expected %q", line, err, expectedText)
		}
	}
}
