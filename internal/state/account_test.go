package state_test

import (
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
)

func newAccountOperation(kind write.Kind, account write.Account) write.Operation {
	return write.Operation{Kind: kind, Account: &account}
}

func newKeysOperation(kind write.Kind, owner string, keyNames ...string) write.Operation {
	return newAccountOperation(kind, write.Account{Owner: owner, Keys: derivePublicKeys(keyNames...)})
}

func newSetRecoveryKey(owner, keyName string) write.Operation {
	return newAccountOperation(write.SetRecoveryKey, write.Account{Owner: owner, RecoveryKey: &derivePublicKeys(keyName)[0]})
}

// expectStatusWithKey is expectStatus for a write that is signed by the key with keyName.
func (f *fixture) expectStatusWithKey(expected write.Status, account, keyName string, operations ...write.Operation) {
	f.Helper()
	f.expectOutcome(expected, f.signWith(keyName, f.newWrite(account, operations...)))
}

func TestRegistrarCreatesAccountsWithoutRoles(t *testing.T) {
	f := newDefaultFixture(t)
	create := newKeysOperation(write.CreateAccount, "dan", "dan")
	f.expectStatus(write.PermissionDenied, "ann", create)
	f.expectStatus(write.PermissionDenied, "moderator", create)
	f.expectStatus(write.PermissionDenied, "registrar", newAccountOperation(write.CreateAccount, write.Account{Owner: "dan", Keys: derivePublicKeys("dan"), Roles: []string{"moderator"}}))
	f.expectStatus(write.InvalidAccount, "registrar", newKeysOperation(write.CreateAccount, "dan"))
	f.expectStatus(write.InvalidAccount, "registrar", newAccountOperation(write.CreateAccount, write.Account{Owner: "dan", Keys: []write.PublicKey{{1}}}))
	if outcomes := f.executeBlock(f.signWrite("registrar", create), f.signWrite("dan", f.newLike("dan", "p"))).Outcomes; outcomes[1].Result.Status != write.Applied {
		t.Errorf("outcomes are %+v, expected the new account to write in the same block", outcomes)
	}
	f.expectStatus(write.AccountExists, "registrar", newKeysOperation(write.CreateAccount, "dan", "registrar"))
	f.expectStatus(write.PermissionDenied, "registrar", newKeysOperation(write.ReplaceKeys, "dan", "registrar"))
	f.expectStatus(write.PermissionDenied, "dan", newAccountOperation(write.SetRoles, write.Account{Owner: "dan", Roles: []string{"admin"}}))
	f.expectStatus(write.Applied, "admin", newAccountOperation(write.SetRoles, write.Account{Owner: "dan", Roles: []string{"moderator"}}))
	f.expectStatus(write.Applied, "dan", f.newPut("moderation", fields{"post": "p", "reason": ""}))
}

func TestSeveralKeysAndRevocation(t *testing.T) {
	f := newDefaultFixture(t)
	like := f.newLike("ann", "p")
	f.expectStatusWithKey(write.UnknownKey, "ann", "phone", like)
	f.expectStatus(write.PermissionDenied, "bob", newKeysOperation(write.AddKeys, "ann", "phone"))
	f.expectStatus(write.Applied, "ann", newKeysOperation(write.AddKeys, "ann", "phone", "ann"))
	f.expectStatusWithKey(write.Applied, "ann", "phone", like)
	f.expectStatus(write.InvalidAccount, "ann", newKeysOperation(write.RevokeKeys, "ann", "tablet"))
	f.expectStatus(write.InvalidAccount, "ann", newKeysOperation(write.RevokeKeys, "ann", "ann", "phone"))
	signedBeforeRevocation := f.signWith("phone", f.newWrite("ann", like))
	f.expectStatus(write.Applied, "ann", newKeysOperation(write.RevokeKeys, "ann", "phone"))
	f.expectOutcome(write.UnknownKey, signedBeforeRevocation)
}

func TestRecoveryKeyOverridesStolenKey(t *testing.T) {
	f := newDefaultFixture(t)
	f.expectStatus(write.Applied, "ann", newSetRecoveryKey("ann", "recovery"))
	f.expectStatus(write.Applied, "moderator", newAccountOperation(write.SetWriteLimit, write.Account{Owner: "ann", WriteLimit: 2}))
	f.expectStatus(write.Applied, "ann", newKeysOperation(write.ReplaceKeys, "ann", "stolen"))
	f.expectStatusWithKey(write.PermissionDenied, "ann", "stolen", newSetRecoveryKey("ann", "other"))
	f.expectStatusWithKey(write.WriteLimitExceeded, "ann", "stolen", f.newLike("ann", "p"))

	f.expectStatusWithKey(write.PermissionDenied, "ann", "recovery", f.newLike("ann", "p"))
	f.expectStatusWithKey(write.PermissionDenied, "ann", "recovery", newKeysOperation(write.ReplaceKeys, "bob", "new"))
	f.expectStatusWithKey(write.Applied, "ann", "recovery", newKeysOperation(write.ReplaceKeys, "ann", "new"), newSetRecoveryKey("ann", "second recovery"))
	f.expectStatusWithKey(write.UnknownKey, "ann", "stolen", f.newLike("ann", "p"))
	f.expectStatusWithKey(write.UnknownKey, "ann", "recovery", newKeysOperation(write.ReplaceKeys, "ann", "stolen"))
}

func TestAdminRotatesItsKeyAndCannotLockItselfOut(t *testing.T) {
	f := newDefaultFixture(t)
	f.expectStatus(write.InvalidAccount, "admin", newAccountOperation(write.SetSuspended, write.Account{Owner: "admin", Suspended: true}))
	f.expectStatus(write.InvalidAccount, "admin", newAccountOperation(write.SetRoles, write.Account{Owner: "admin"}))
	foreign := write.NewAdminAccount(derivePublicKeys("foreign")[0]).Encode(f.machine.GetSchema())
	f.expectStatus(write.InvalidAccount, "admin", write.Operation{Kind: write.Import, Collection: foreign.Collection, Key: foreign.Key, Body: foreign.Body})

	f.expectStatus(write.Applied, "admin", newKeysOperation(write.AddKeys, "admin", "next"), newKeysOperation(write.RevokeKeys, "admin", "admin"))
	recoverAccount := newKeysOperation(write.ReplaceKeys, "ann", "new")
	f.expectStatus(write.UnknownKey, "admin", recoverAccount)
	f.expectStatusWithKey(write.Applied, "admin", "next", recoverAccount)
	f.expectStatusWithKey(write.Applied, "ann", "new", f.newLike("ann", "p"))
}

func TestSuspension(t *testing.T) {
	f := newDefaultFixture(t)
	setSuspended := func(owner string, suspended bool) write.Operation {
		return newAccountOperation(write.SetSuspended, write.Account{Owner: owner, Suspended: suspended})
	}
	f.expectStatus(write.PermissionDenied, "bob", setSuspended("ann", true))
	f.expectStatus(write.PermissionDenied, "moderator", setSuspended("admin", true))
	f.expectStatus(write.UnknownAccount, "moderator", setSuspended("dan", true))
	f.expectStatus(write.Applied, "moderator", setSuspended("ann", true))
	f.expectStatus(write.Suspended, "ann", f.newLike("ann", "p"))
	f.expectStatus(write.Suspended, "ann", setSuspended("ann", false))
	f.expectStatus(write.Applied, "moderator", setSuspended("ann", false))
	f.expectStatus(write.Applied, "ann", f.newLike("ann", "p"))
}

func TestWriteLimitCountsOperationsInEachWindow(t *testing.T) {
	f := newDefaultFixture(t)
	like := f.newLike("ann", "p")
	f.expectStatus(write.Applied, "moderator", newAccountOperation(write.SetWriteLimit, write.Account{Owner: "ann", WriteLimit: 4}))
	f.expectStatus(write.PermissionDenied, "ann", newAccountOperation(write.SetWriteLimit, write.Account{Owner: "ann"}))
	outcomes := f.executeBlock(f.signWrite("ann", like, like), f.signWrite("ann", like, like), f.signWrite("ann", like)).Outcomes
	for position, expected := range []write.Status{write.Applied, write.WriteLimitExceeded, write.Applied} {
		if status := outcomes[position].Result.Status; status != expected {
			t.Errorf("write %d: status is %v, expected %v", position, status, expected)
		}
	}
	f.expectStatus(write.WriteLimitExceeded, "ann", like)
	f.timestamp += write.WriteLimitWindow.Microseconds()
	f.expectStatus(write.Applied, "ann", like, like, like, like)
	if count := f.countLeaves("$usage"); count != 1 {
		t.Errorf("%d usage counters are stored, expected 1", count)
	}
}

func TestRecoveryKeyRegainsTheAdminAccountAfterATheft(t *testing.T) {
	f := newDefaultFixture(t)
	createAdmin := func(owner string) write.Operation {
		return newAccountOperation(write.CreateAccount, write.Account{Owner: owner, Keys: derivePublicKeys(owner), Roles: []string{write.RoleAdmin}})
	}
	f.expectStatus(write.Applied, "admin", createAdmin("second"))
	f.expectStatus(write.Applied, "second", createAdmin("third"), newKeysOperation(write.AddKeys, "admin", "spare"))
	f.expectStatus(write.Applied, "admin", newSetRecoveryKey("admin", "recovery"))

	// The holder of a stolen signing key acts through the accounts second and third.
	f.expectStatus(write.Applied, "admin", newKeysOperation(write.ReplaceKeys, "admin", "stolen"))
	for _, operation := range []write.Operation{
		newSetRecoveryKey("admin", "other"),
		newKeysOperation(write.ReplaceKeys, "admin", "other"),
		newAccountOperation(write.SetRoles, write.Account{Owner: "admin"}),
		newAccountOperation(write.SetSuspended, write.Account{Owner: "admin", Suspended: true}),
		newAccountOperation(write.SetWriteLimit, write.Account{Owner: "admin", WriteLimit: 1}),
		f.newAdminImport("other"),
		newDeleteAccount("admin"),
		createAdmin("fourth"),
		newAccountOperation(write.SetRoles, write.Account{Owner: "ann", Roles: []string{write.RoleAdmin}}),
		f.newAccountImport(write.Account{Owner: "fourth", Keys: derivePublicKeys("fourth"), Roles: []string{write.RoleAdmin}}),
	} {
		f.expectStatus(write.PermissionDenied, "second", operation)
	}
	f.expectStatus(write.Applied, "second", newKeysOperation(write.AddKeys, "third", "spare"), newAccountOperation(write.SetRoles, write.Account{Owner: "ann", Roles: []string{write.RoleModerator}}))

	f.expectStatusWithKey(write.Applied, "admin", "recovery", newKeysOperation(write.ReplaceKeys, "admin", "admin"))
	f.expectStatus(write.Applied, "admin", newAccountOperation(write.SetRoles, write.Account{Owner: "second"}))
	f.expectStatus(write.PermissionDenied, "third", newAccountOperation(write.SetRoles, write.Account{Owner: "second", Roles: []string{write.RoleAdmin}}))
	f.expectStatus(write.Applied, "admin", newDeleteAccount("third"))
}

func TestAccountThatMayNotWriteSupersedesNothing(t *testing.T) {
	for expected, restriction := range map[write.Status]write.Operation{
		write.Suspended:          newAccountOperation(write.SetSuspended, write.Account{Owner: "ann", Suspended: true}),
		write.WriteLimitExceeded: newAccountOperation(write.SetWriteLimit, write.Account{Owner: "ann", WriteLimit: 1}),
	} {
		f := newDefaultFixture(t)
		f.expectStatus(write.Applied, "moderator", restriction)
		unsigned := f.newWrite("ann", f.newLike("ann", "p"), f.newLike("ann", "q"))
		for index := range write.MaxSupersedesCount {
			unsigned.Supersedes = append(unsigned.Supersedes, write.Reference{Expiry: unsigned.Expiry + int64(index)})
		}
		f.expectOutcome(expected, f.signWith("ann", unsigned))
		if count := f.countLeaves(write.ResultsTree); count != 2 {
			t.Errorf("after a write with status %v, found %d results, expected one for each of the 2 writes", expected, count)
		}
	}
}

func TestRegistrarCannotCreateTheAccountOfAnOwnerOfDocuments(t *testing.T) {
	f := newDefaultFixture(t)
	newCreation := func(owner string) write.Operation { return newKeysOperation(write.CreateAccount, owner, owner) }
	f.expectStatus(write.Applied, "admin", f.newImport("posts", newPost("p", "dan")))
	f.expectStatus(write.PermissionDenied, "registrar", newCreation("dan"))
	f.expectStatus(write.Applied, "registrar", newCreation("da"), newCreation("dana"))
	f.expectStatus(write.Applied, "admin", newCreation("dan"))

	outcomes := f.executeBlock(
		f.signWrite("admin", f.newLike("eve", "p")), f.signWrite("registrar", newCreation("eve")),
		f.signWrite("admin", f.newLike("fay", "p"), newCreation("dan")), f.signWrite("registrar", newCreation("fay")),
	).Outcomes
	for position, expected := range []write.Status{write.Applied, write.PermissionDenied, write.AccountExists, write.Applied} {
		if status := outcomes[position].Result.Status; status != expected {
			t.Errorf("write %d of the block has status %v, expected %v", position, status, expected)
		}
	}
}

func TestRecoveryKeyHasItsOwnUsage(t *testing.T) {
	for rules, statusAboveLimit := range map[state.RulesVersion]write.Status{state.RulesVersion2: write.Applied, state.RulesVersion3: write.WriteLimitExceeded} {
		for limit, operationCount := range map[int]int{1: 16, 20: 20} {
			f := newDefaultFixture(t)
			f.rules = rules
			replaceKeys := newKeysOperation(write.ReplaceKeys, "ann", "ann")
			f.expectStatus(write.Applied, "ann", newSetRecoveryKey("ann", "recovery"))
			f.expectStatusWithKey(write.Applied, "ann", "recovery", replaceKeys, replaceKeys, replaceKeys)
			f.expectStatus(write.Applied, "moderator", newAccountOperation(write.SetWriteLimit, write.Account{Owner: "ann", WriteLimit: limit}))
			f.expectStatusWithKey(write.Applied, "ann", "recovery", append(slices.Repeat([]write.Operation{replaceKeys}, operationCount-1), newSetRecoveryKey("ann", "next"))...)
			f.expectStatusWithKey(statusAboveLimit, "ann", "next", replaceKeys)
			f.expectStatus(write.Applied, "ann", replaceKeys)
			f.timestamp += write.WriteLimitWindow.Microseconds()
			f.expectStatusWithKey(write.Applied, "ann", "next", replaceKeys)
		}
	}
}
