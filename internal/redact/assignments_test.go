package redact_test

import (
	"testing"

	"github.com/epochstore/epochstore/internal/redact"
)

func TestUnquotedValueKeepsTheRestOfItsLine(t *testing.T) {
	checkMasks(t, compileRules(t, redact.Rule{Attribute: "name"}),
		"name=«N'Diaye» state=paid", "name=«N'Diaye» city=N'Djamena n=1", "name=«E'Lise» said 'hi' ok", "name=«N'Diaye» a='' n=1",
		"name=N'«a b»' n=1", "name = N'«O''Brien b»' AND n = 1", `sql="SET name=E'«a b»'" n=1`, "name=b'«truncated text»",
		"{ sql: UPDATE users SET active = 0, name = «NULL» WHERE id IN (SELECT id FROM closed) }",
		"User { Größe = 1, Name = «Devi Rao» }")
}

func TestColumnOfSQLCanBeQuotedOrQualified(t *testing.T) {
	checkMasks(t, compileRules(t, redact.Rule{Attribute: "email"}, redact.Rule{Attribute: "code"}),
		`UPDATE "users" SET "email"='«a@b»',"state"='new',"code"=«737» WHERE "id"=1`, "UPDATE `users` SET `users`.`email`='«a@b»' WHERE n=1",
		"SELECT * FROM users u WHERE u.email = '«a@b»' AND (u.code = «737» OR u.n = 1)", "select 1 from users u1_0 where u1_0.email='«a@b»'",
		`event=join user.email="kept"`, `JOIN o ON u.email = "o"."backup" AND n = 1`, `user.email = "kept"`,
		"WHERE email= '«a@b»' AND n = 1", "msg='no email= ' n='kept'",
		"update users u set u.n = 1, u.email = N'«a b»'", `{"sql":"SELECT 1 FROM a\nWHERE public.users.email = '«a@b»'"}`,
		`SET "email"=$1, "code"=? WHERE a.email = b.email AND u.backup_email = 'kept'`, "user.email='kept' http.code=200 http.code = 200",
		`sql="SELECT 1 WHERE n = 1" http.code=200`, `msg="no email"=1`)
}

func TestEveryQuotedFieldOfCSVIsDecoded(t *testing.T) {
	checkMasks(t, compileRules(t, redact.Rule{Attribute: "email"}),
		`1,"{""@timestamp"":""now"",""email"":""«a@b»""}",kept`, `1,"login email=""«a b»"" state=new",kept`, `1;"email=""«a»""";"email=«b»"`,
		`body="{""$id"":1,""email"":""«a»""}" n=1`, `1,"[{ ""email"": ""«truncated»`, `1,"say ""hi"" now",{"email":"«a»"}`,
		`1,"email="""" n=""kept""",2`, `{"a":"x,","b":"","email":"«a»","c":"\"","d":""}`, `msg="a email="" state=kept"`)
}
