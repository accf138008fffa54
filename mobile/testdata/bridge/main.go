// Command bridge stands for a React Native module in the TypeScript tests. It forwards JSON lines to a mobile.Session.
//
//	bridge CLUSTER_JSON KEY_FILE STORAGE_DIRECTORY
package main

import (
	"encoding/json"
	"os"
	"sync"

	"github.com/proofjoin/proofjoin/mobile"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var outputMutex sync.Mutex

// request is a line of input. Its answer is the line [Number, result].
type request struct {
	Number                      int
	Function, Method, Arguments string
	ID                          int32
}

func (r request) respond(result any) {
	outputMutex.Lock()
	defer outputMutex.Unlock()
	must(0, json.NewEncoder(os.Stdout).Encode([]any{r.Number, result}))
}

func (r request) OnNext(valueJSON, errorJSON string) { r.respond([]string{valueJSON, errorJSON}) }

func main() {
	key := must(mobile.ParseKey(string(must(os.ReadFile(os.Args[2])))))
	session := must(mobile.Open(string(must(os.ReadFile(os.Args[1]))), "", must(mobile.OpenDirectoryStorage(os.Args[3])), nil))
	for decoder := json.NewDecoder(os.Stdin); decoder.More(); {
		var r request
		switch must(0, decoder.Decode(&r)); r.Function {
		case "start":
			r.respond(session.Start(r.Method, r.Arguments, key))
		case "next":
			session.Next(r.ID, r)
		default:
			session.Cancel(r.ID)
		}
	}
}
