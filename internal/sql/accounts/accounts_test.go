package accounts

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

var testObjects = []string{"CREATE DATABASE d", "CREATE TABLE d.t (a INT, b INT)", "CREATE PROCEDURE d.p() SELECT 1", "CREATE DATABASE d1", "CREATE TABLE d1.t (a INT)"}

var testSchema = func() *catalog.Catalog {
	schema := catalog.New()
	for _, text := range testObjects {
		result, err := ddl.Plan(schema, ddl.Session{}, text)
		if err == nil {
			schema, err = schema.Apply(result.Change)
		}
		if err != nil {
			panic(err)
		}
	}
	return schema
}()

// execute runs a client's statement and returns the new set and the text for the binlog.
func execute(set *Set, actor Name, text string) (*Set, string, error) {
	statement, _, err := Parse(Session{Account: actor}, text)
	if err != nil {
		return set, "", err
	}
	e, err := set.edit(statement, set.GetAccess(actor), testSchema)
	if err != nil {
		return set, "", err
	}
	return e.buildSet(), e.loggedText, nil
}

func newTestSet(t *testing.T, statements ...string) *Set {
	set, err := NewBootstrapSet("password")
	require.NoError(t, err)
	for _, text := range statements {
		set, _, err = execute(set, Root, text)
		require.NoError(t, err, text)
	}
	var transaction logentry.Transaction
	set.ConvertFormat().AddToTransaction(&transaction)
	set, err = Load(new(statemachine.Records).ApplyWrites(transaction.Records))
	require.NoError(t, err)
	return set
}

func getErrorNumber(err error) uint16 {
	if failure, ok := sqlerror.As(err); ok {
		return failure.Number
	}
	return 0
}

func TestMatchPrefersTheMostSpecificHost(t *testing.T) {
	set := newTestSet(t, "CREATE USER u, u@'10.%', u@'10.1.%', u@10.1.2.3, u@'10.2.0.0/255.255.0.0', u@'10.3.0.0/16', u@localhost, u@'db.example', u@'10.9.0.5/24', u@'11.0.0.1/255.0.0.0'")
	for address, expectedHost := range map[string]string{
		"11.0.0.1": "%", "10.9.0.1": "10.%", "10.1.0.1": "10.1.%", "10.1.2.3": "10.1.2.3", "10.2.7.7": "10.2.0.0/255.255.0.0",
		"10.3.7.7": "10.3.0.0/16", "127.0.0.1": "localhost", "::1": "localhost", "::ffff:10.1.2.3": "10.1.2.3",
	} {
		require.Equal(t, expectedHost, set.Match("u", netip.MustParseAddr(address)).Host, address)
	}
	require.Nil(t, set.Match("U", netip.MustParseAddr("10.0.0.1")))
}

func TestMatchOrdersNetworksAsMySQLDoes(t *testing.T) {
	for _, hosts := range [][2]string{
		{"10.0.0.1", "10.0.0.0/8"}, {"10.0.0.0/8", "10.0.0.0/24"}, {"10.0.0.0/30", "10.0.0.0/255.255.255.0"}, {"10.0.0.0/255.255.255.0", "10.0.0.0/255.0.0.0"},
	} {
		set := newTestSet(t, "CREATE USER u@'"+hosts[0]+"', u@'"+hosts[1]+"'")
		require.Equal(t, hosts[0], set.Match("u", netip.MustParseAddr("10.0.0.1")).Host)
	}
}

func TestPatternsUnderARoleDependOnTheVersion(t *testing.T) {
	access := newTestSet(t, "CREATE USER u", "CREATE ROLE r", "GRANT r TO u", "SET DEFAULT ROLE r TO u",
		"GRANT SELECT ON `%`.* TO u", "GRANT DELETE ON `s%`.* TO r", "GRANT INSERT ON shop.* TO u").GetAccess(Name{"u", "%"})
	require.Equal(t, Select, access.getDatabaseGrants("sales"))
	require.Equal(t, Select|Delete, access.WithCombinedPatterns(true).getDatabaseGrants("sales"))
	require.Equal(t, Insert, access.WithCombinedPatterns(true).getDatabaseGrants("shop"))
}

func TestAccessCombinesLevelsAndDefaultRoles(t *testing.T) {
	set := newTestSet(t,
		"CREATE USER u", "CREATE ROLE active, nested, inactive", "GRANT nested TO active", "GRANT active, inactive TO u", "SET DEFAULT ROLE active TO u",
		"GRANT SELECT ON `app\\_%`.* TO u", "GRANT INSERT ON `app\\_1`.* TO u", "GRANT UPDATE (a), SELECT (a, B) ON d.t TO u",
		"GRANT DELETE ON d.t TO nested", "GRANT DROP ON d.t TO inactive", "GRANT EXECUTE ON PROCEDURE d.P TO u", "GRANT SUPER ON *.* TO u",
	)
	access, withoutRoles := set.GetAccess(Name{"u", "%"}), set.GetAccessWithRoles(Name{"u", "%"}, &[]Name{})
	for index, testCase := range []struct {
		err      error
		expected uint16
	}{
		{access.CheckTable(Select, "app_2", "t"), 0}, {access.CheckTable(Select, "appx2", "t"), 1142},
		{withoutRoles.CheckTable(Insert, "app_1", "t"), 0}, {withoutRoles.CheckTable(Select, "app_1", "t"), 1142},
		{access.CheckTable(Insert, "app_1", "t"), 1142}, {access.CheckTable(Select, "app_1", "t"), 0},
		{access.CheckColumns(Select, "d", "t", "A", "b"), 0}, {access.CheckColumns(Update, "d", "t", "b"), 1143},
		{access.CheckColumns(Insert, "d", "t"), 1142}, {access.CheckTable(Select, "d", "t"), 1142},
		{access.CheckTable(Delete, "d", "t"), 0}, {access.CheckTable(Drop, "d", "t"), 1142},
		{access.CheckRoutine(Execute, ProcedureLevel, "d", "p"), 0}, {access.CheckRoutine(Execute, FunctionLevel, "d", "p"), 1370},
		{access.CheckUse("d"), 0}, {access.CheckUse("other"), 1044}, {access.CheckDatabase(Create, "d"), 1044},
		{access.CheckGlobal(Super), 0}, {access.CheckGlobal(Reload, "BACKUP_ADMIN"), 1227},
	} {
		require.Equal(t, testCase.expected, getErrorNumber(testCase.err), "case %d: %v", index, testCase.err)
	}
}

func TestAccountCannotGiveMoreThanItHas(t *testing.T) {
	set := newTestSet(t, "CREATE USER owner, other", "CREATE ROLE r", "GRANT SELECT ON `d_`.* TO owner WITH GRANT OPTION", "GRANT CREATE USER ON *.* TO other")
	for text, expected := range map[string]uint16{
		"GRANT SELECT ON d1.t TO other": 0, "GRANT INSERT ON d1.t TO other": 1142, "GRANT SELECT ON `d%`.* TO other": 1044,
		"GRANT SELECT ON *.* TO other": 1045, "GRANT BACKUP_ADMIN ON *.* TO other": 1227, "GRANT r TO owner": 1227, "CREATE USER x": 1227,
		"SET PASSWORD = 'new'": 0, "SET PASSWORD FOR other = 'new'": 1227, "ALTER USER owner ACCOUNT UNLOCK": 1227,
	} {
		_, _, err := execute(set, Name{"owner", "%"}, text)
		require.Equal(t, expected, getErrorNumber(err), "%s: %v", text, err)
	}
	_, _, err := execute(set, Name{"other", "%"}, "ALTER USER root IDENTIFIED BY 'new'")
	require.EqualValues(t, 1227, getErrorNumber(err))
}

func TestLoggedTextHasHashesInsteadOfPasswords(t *testing.T) {
	set := newTestSet(t, "CREATE USER existing")
	for _, text := range []string{
		"CREATE USER a IDENTIFIED BY 'secret', b IDENTIFIED WITH mysql_native_password BY 'secret' ACCOUNT LOCK",
		"CREATE USER IF NOT EXISTS existing IDENTIFIED BY 'secret'", "ALTER USER IF EXISTS absent IDENTIFIED BY 'secret', existing IDENTIFIED BY 'secret'",
		"SET PASSWORD FOR existing = 'secret'",
	} {
		expected, logged, err := execute(set, Root, text)
		require.NoError(t, err)
		require.NotContains(t, logged, "secret")
		actual, err := set.ApplyReplicated(Session{}, logged)
		require.NoError(t, err, logged)
		require.Equal(t, expected.List(), actual.List(), logged)
	}
	_, _, err := execute(set, Root, "CREATE USER a IDENTIFIED BY 'secret' 'secret'")
	require.EqualValues(t, sqlerror.ParseError, getErrorNumber(err))
	require.NotContains(t, err.Error(), "secret")
}

func TestLoggedStatementsDoNotDependOnTheServer(t *testing.T) {
	set := newTestSet(t, "CREATE USER u", "GRANT ALL ON *.* TO u WITH GRANT OPTION")
	_, logged, err := execute(set, Name{"u", "%"}, "GRANT SELECT ON d.* TO CURRENT_USER(), CURRENT_USER")
	require.NoError(t, err)
	require.Equal(t, "GRANT SELECT ON d.* TO `u`@`%`, `u`@`%`", logged)
	for _, text := range []string{"CREATE USER v, root@localhost", "GRANT SELECT ON d.* TO u, root", "GRANT root TO u", "RENAME USER root TO v"} {
		_, _, err := execute(set, Root, text)
		require.EqualValues(t, sqlerror.NotSupportedYet, getErrorNumber(err), text)
	}
}

func TestReplicatedStatementsLeaveReservedAndAbsentAccounts(t *testing.T) {
	set := newTestSet(t)
	for _, text := range []string{"ALTER USER root IDENTIFIED BY 'x'", "CREATE USER root@localhost", "DROP USER root", "GRANT SELECT ON *.* TO absent"} {
		actual, err := set.ApplyReplicated(Session{}, text)
		require.NoError(t, err)
		require.Equal(t, set.List(), actual.List(), text)
	}
	_, err := set.ApplyReplicated(Session{}, "CREATE USER u IDENTIFIED WITH auth_socket")
	require.EqualValues(t, sqlerror.NotSupportedYet, getErrorNumber(err))
}

func TestLoadRefusesAnotherFormatVersion(t *testing.T) {
	_, err := Load(new(statemachine.Records).ApplyWrites([]logentry.RecordWrite{{Name: RecordName, Value: []byte(`{"version":3}`)}}))
	require.ErrorContains(t, err, "format version is 3")
}

func FuzzStatementsDoNotPanic(f *testing.F) {
	for _, text := range []string{"GRANT SELECT (a), x_y ON d.t TO u@1.2 WITH GRANT OPTION", "REVOKE ALL, GRANT OPTION FROM u", "ALTER USER USER() IDENTIFIED BY 'a'", "RENAME USER root TO b"} {
		f.Add(text)
	}
	set := new(Set).applyChanges(map[Name]*Account{Root: {Name: Root, Plugin: NativePlugin, AllDynamic: true, Grants: []Grant{{Object{Level: GlobalLevel}, globalPrivileges}}}})
	f.Fuzz(func(t *testing.T, text string) {
		if statement, _, _ := Parse(Session{Account: Root}, text); statement != nil && !statement.IsQuery() {
			_, _, _ = execute(set, Root, text)
		}
		require.Equal(t, globalPrivileges, set.GetAccess(Root).global, "the original set changed")
	})
}

func TestOnlyASystemUserAdministersAnAccountNamedRoot(t *testing.T) {
	set := newTestSet(t, "CREATE USER administrator, u", "CREATE USER root@'10.%'", "GRANT CREATE USER ON *.* TO administrator")
	for _, text := range []string{"CREATE USER root@localhost", "RENAME USER u TO root@localhost", "DROP USER root@'10.%'", "RENAME USER root@'10.%' TO v"} {
		_, _, err := execute(set, Name{User: "administrator", Host: "%"}, text)
		require.EqualValues(t, sqlerror.SpecificAccessDenied, getErrorNumber(err), text)
	}
}

func TestCreateUserPermitsRevokeAllOnEveryLevel(t *testing.T) {
	set := newTestSet(t, "CREATE USER manager, u", "GRANT CREATE USER ON *.* TO manager", "GRANT SELECT ON *.* TO u")
	manager, user := Name{User: "manager", Host: "%"}, Name{User: "u", Host: "%"}
	_, _, err := execute(set, user, "REVOKE ALL ON *.* FROM manager")
	require.Error(t, err)
	_, _, err = execute(set, manager, "REVOKE ALL ON *.* FROM root")
	require.ErrorContains(t, err, "SYSTEM_USER")
	set, _, err = execute(set, manager, "REVOKE ALL ON *.* FROM u")
	require.NoError(t, err)
	require.Error(t, set.GetAccess(user).CheckGlobal(Select))
}

func TestRevokedGrantOptionCoversDynamicPrivileges(t *testing.T) {
	for clause, keepsStaticOption := range map[string]bool{"GRANT OPTION": false, "GRANT OPTION, INSERT": false, "GRANT OPTION, BACKUP_ADMIN": true} {
		set, user := newTestSet(t, "CREATE USER u, other", "GRANT SELECT, INSERT, ROLE_ADMIN, BACKUP_ADMIN ON *.* TO u WITH GRANT OPTION",
			"REVOKE "+clause+" ON *.* FROM u"), Name{"u", "%"}
		_, _, err := execute(set, user, "GRANT ROLE_ADMIN ON *.* TO other")
		require.EqualValues(t, 1227, getErrorNumber(err), clause)
		_, _, err = execute(set, user, "GRANT SELECT ON *.* TO other")
		require.Equal(t, keepsStaticOption, err == nil, clause)
	}
}
