<?php

// Checks the manual's useTenant, which is in tenants.php. It prints what fails.

require 'Illuminate/Database/autoload.php';
require 'tenants.php';

use Illuminate\Database\Migrations\{DatabaseMigrationRepository, Migrator};

$capsule = new Illuminate\Database\Capsule\Manager;
$capsule->addConnection(['driver' => 'sqlite'], 'tenant');
$capsule->getContainer()->instance('db.transactions', new Illuminate\Database\DatabaseTransactionsManager); // as Laravel does
$db = $capsule->getDatabaseManager();
useTenant($db, 'acme');

try {
    $db->transaction(fn () => useTenant($db, 'other'));
} catch (LogicException $e) {
    echo $e->getMessage(), "\n";
}

$db->unprepared('CREATE TABLE owners(id INTEGER PRIMARY KEY); CREATE TABLE owned(owner REFERENCES owners DEFERRABLE INITIALLY DEFERRED)');
try {
    $db->transaction(function ($db) {
        $db->afterCommit(fn () => print("a failed commit's work has run\n"));
        $db->insert('INSERT INTO owned VALUES (1)');
    });
    echo "a broken key has committed\n";
} catch (PDOException) {
}
useTenant($db, 'acme');
$db->transaction(fn () => null);

$db->unprepared('CREATE TABLE parents(id INTEGER PRIMARY KEY AUTOINCREMENT); CREATE TABLE "a""b"(parent REFERENCES parents);
    CREATE VIEW v AS SELECT * FROM parents; CREATE VIRTUAL TABLE words USING fts5(a);
    INSERT INTO parents VALUES (1); INSERT INTO "a""b" VALUES (1)');
$db->getSchemaBuilder()->dropAllTables();
echo 'keys ', $db->selectOne('PRAGMA foreign_keys')->foreign_keys, "\n";

mkdir('failing');
file_put_contents('failing/2027_01_01_000000_truncate.php', '<?php return new class extends Illuminate\Database\Migrations\Migration {
    public function up() {
        $db = $GLOBALS["db"];
        $db->unprepared("CREATE TABLE kinds(id INTEGER PRIMARY KEY AUTOINCREMENT); CREATE TABLE things(kind REFERENCES kinds ON DELETE CASCADE);
            INSERT INTO kinds VALUES (1); INSERT INTO things VALUES (1)");
        $db->getSchemaBuilder()->disableForeignKeyConstraints();
        $db->table("kinds")->truncate();
        $db->getSchemaBuilder()->enableForeignKeyConstraints();
    } };');
file_put_contents('failing/2027_01_01_000001_half.php', '<?php return new class extends Illuminate\Database\Migrations\Migration {
    public function up() { $GLOBALS["db"]->unprepared("CREATE TABLE half(a); SELECT * FROM absent"); } };');
$log = new DatabaseMigrationRepository($db, 'migrations');
$log->createRepository();
try {
    (new Migrator($log, $db, new Illuminate\Filesystem\Filesystem))->run(['failing']);
} catch (PDOException $e) {
    echo $e->getMessage(), "\n";
}
