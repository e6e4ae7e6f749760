from django.db import models
from django.db.models.functions import MD5, ExtractMonth, TruncDate


class Account(models.Model):
    name = models.CharField(max_length=80)
    balance = models.BigIntegerField()

    class Meta:
        db_table = "accounts"


class Entry(models.Model):
    transfer = models.BigIntegerField()
    account = models.ForeignKey(Account, on_delete=models.CASCADE)
    cents = models.BigIntegerField()

    class Meta:
        db_table = "entries"


class Invoice(models.Model):
    code = models.CharField(max_length=80)
    total = models.DecimalField(max_digits=14, decimal_places=2)
    issued = models.DateField()
    sent_at = models.DateTimeField()
    term = models.DurationField()
    extra = models.JSONField(default=dict)
    month = models.GeneratedField(expression=ExtractMonth("issued"), output_field=models.IntegerField(), db_persist=True)

    class Meta:
        indexes = (models.Index(MD5("code"), name="by_digest"),)
        constraints = (
            models.UniqueConstraint(TruncDate("sent_at"), "code", name="once_a_day"),
            models.CheckConstraint(condition=models.Q(code__regex=r"^\w+-\d+$"), name="well_formed"),
        )
