// Command timeuse shows where the time of a fleet goes. One recorder runs beside each replica, and the table merges their recordings.
//
//	timeuse record -admin http://127.0.0.1:7402 -disk vda -duration 5m -output replica-0.json.gz
//	timeuse table -from UNIX_SECONDS -to UNIX_SECONDS replica-*.json.gz
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"time"
)

func main() {
	if err := runCommand(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "timeuse:", err)
		os.Exit(1)
	}
}

func runCommand(arguments []string) error {
	flags := flag.NewFlagSet("timeuse", flag.ExitOnError)
	switch {
	case len(arguments) > 0 && arguments[0] == "record":
		var r recorder
		flags.StringVar(&r.adminURL, "admin", "http://127.0.0.1:7402", "admin address of the replica")
		flags.StringVar(&r.diskName, "disk", "vda", "name in /proc/diskstats of the device with the state")
		duration := flags.Duration("duration", time.Minute, "length of the recording")
		outputPath := flags.String("output", "recording.json.gz", "file to write")
		_ = flags.Parse(arguments[1:]) // An error exits.
		result, err := r.record(*duration)
		if err != nil {
			return err
		}
		return result.writeFile(*outputPath)
	case len(arguments) > 0 && arguments[0] == "table":
		var window timeWindow
		flags.Float64Var(&window.start, "from", 0, "start of the measurement, in Unix seconds")
		flags.Float64Var(&window.end, "to", 1e18, "end of the measurement, in Unix seconds")
		_ = flags.Parse(arguments[1:]) // An error exits.
		return printTables(os.Stdout, flags.Args(), window)
	}
	return errors.New("expected the command record or table")
}
