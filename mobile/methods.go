package mobile

import (
	"context"
	"fmt"

	"github.com/proofjoin/proofjoin"
)

func (c *call) runMethod(method string) error {
	switch method {
	case "query", "watch":
		return runWithArguments(c, func(arguments *queryArguments) error { return c.readPages(arguments, method == "watch") })
	case "feed", "watch_feed":
		return runWithArguments(c, func(arguments *feedArguments) error { return c.readPages(arguments, method == "watch_feed") })
	case "write":
		return runWithArguments(c, c.write)
	case "resolve":
		return runWithArguments(c, c.resolve)
	case "list_unresolved":
		return runWithArguments(c, func(*struct{}) error { return c.yield(append([]proofjoin.WriteID{}, c.session.ListUnresolved()...)) })
	case "enqueue", "list_pending", "cancel_entry", "flush", "restart_outbox", "delete_outbox":
		return runWithArguments(c, func(arguments *outboxArguments) error { return c.runOutboxMethod(method, arguments) })
	}
	return fmt.Errorf("%w: the method %q is unknown", proofjoin.ErrInvalidRequest, method)
}

func runWithArguments[T any](c *call, function func(*T) error) error {
	var arguments T
	if err := decodeJSON(c.arguments, &arguments); err != nil {
		return err
	}
	return function(&arguments)
}

// yieldResult takes the results of a function that can fail.
func (c *call) yieldResult(value any, err error) error {
	if c.endTurn(); err != nil {
		return err
	}
	return c.yield(value)
}

// getKey returns nil for an absent key, which the SDK refuses.
func (c *call) getKey() *proofjoin.Key {
	if c.key == nil {
		return nil
	}
	return c.key.key
}

type writeArguments struct {
	Operations []operation `json:"operations"`
}

func (c *call) write(arguments *writeArguments) error {
	operations, err := convertOperations(arguments.Operations)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithDeadline(c.ctx, c.deadline)
	defer cancel()
	if err := c.waitForTurn(ctx); err != nil {
		return err
	}
	pending, err := c.session.Submit(ctx, c.getKey(), operations...)
	if c.endTurn(); err != nil {
		return err
	}
	return c.yieldResult(pending.Wait(ctx))
}

type resolveArguments struct {
	WriteID string `json:"write_id"`
}

func (c *call) resolve(arguments *resolveArguments) error {
	var id proofjoin.WriteID
	if err := id.UnmarshalText([]byte(arguments.WriteID)); err != nil {
		return fmt.Errorf("%w: %w", proofjoin.ErrInvalidRequest, err)
	}
	return c.yieldResult(c.session.Resolve(c.ctx, id))
}

type outboxArguments struct {
	Account    string      `json:"account"`
	Label      string      `json:"label"`
	Operations []operation `json:"operations"`
	Sequence   uint64      `json:"sequence"`
}

func (c *call) runOutboxMethod(method string, arguments *outboxArguments) error {
	outbox, err := c.session.GetOutbox(arguments.Account)
	if err != nil {
		return err
	}
	// The earlier calls have earlier deadlines, and an entry that needs no request is stored also after its own.
	if err := c.waitForTurn(c.ctx); err != nil {
		return err
	}
	switch method {
	case "enqueue":
		operations, err := convertOperations(arguments.Operations)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithDeadline(c.ctx, c.deadline)
		defer cancel()
		return c.yieldResult(outbox.Enqueue(ctx, arguments.Label, operations...))
	case "list_pending":
		pending, err := outbox.ListPending()
		return c.yieldResult(append([]proofjoin.OutboxEntry{}, pending...), err)
	case "cancel_entry":
		return c.yieldResult(nil, outbox.Cancel(arguments.Sequence))
	case "restart_outbox":
		return c.yieldResult(nil, outbox.Restart(c.ctx))
	case "delete_outbox":
		return c.yieldResult(nil, outbox.Delete(c.ctx))
	default:
		return outbox.Flush(c.ctx, c.getKey(), func(outcome proofjoin.OutboxOutcome) error { return c.yield(outcome) })
	}
}
