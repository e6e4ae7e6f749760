<?php

// Runs Eloquent's migrator on a migration to cents. It prints what fails.

require 'Illuminate/Database/autoload.php';
require 'tenants.php';

use Illuminate\Database\Migrations\{DatabaseMigrationRepository, Migrator};

$capsule = new Illuminate\Database\Capsule\Manager;
$capsule->addConnection(['driver' => 'sqlite'], 'tenant');
$db = $capsule->getDatabaseManager();
useTenant($db, 'acme');

@mkdir('cents');
file_put_contents('cents/2027_01_01_000000_cents.php', '<?php return new class extends Illuminate\Database\Migrations\Migration {
    public function up() { $GLOBALS["db"]->unprepared("UPDATE entries SET amount = amount * 100"); } };');
try {
    (new Migrator(new DatabaseMigrationRepository($db, 'migrations'), $db, new Illuminate\Filesystem\Filesystem))->run(['cents']);
} catch (PDOException $e) {
    echo $e->getMessage(), "\n";
}
