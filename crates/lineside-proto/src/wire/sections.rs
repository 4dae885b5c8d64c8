//! Optional, numbered fields that a reader can skip. They let a release run beside the one before it.
//!
//! A packet has a fixed part, which never changes, and a block of sections. Each section is a number, a length and a
//! value, and is left out when it has nothing to say. `docs/protocol/encoding.md` has the rules for adding one.

use std::time::Duration;

use super::malformed::HEADER_BYTES;
use super::{Field, List, Malformed, Reader, Tag, Writer};

/// The value of a section. Its default is what the absence of the section means.
pub trait Section<'a>: Default {
    /// Whether it differs from its default, and so must be written.
    fn is_present(&self) -> bool;
    /// Reads the contents of a section. Any bytes left over are ignored.
    fn read_contents(contents: &mut Reader<'a>) -> Result<Self, Malformed>;
    /// Writes the contents of a section, without its number and length.
    fn write_contents(&self, writer: &mut Writer<'_>);
}

/// A flag is an empty section.
impl Section<'_> for bool {
    fn is_present(&self) -> bool {
        *self
    }

    fn read_contents(_: &mut Reader<'_>) -> Result<Self, Malformed> {
        Ok(true)
    }

    fn write_contents(&self, _: &mut Writer<'_>) {}
}

impl<'a, T: Field<'a>> Section<'a> for Option<T> {
    fn is_present(&self) -> bool {
        self.is_some()
    }

    #[inline]
    fn read_contents(contents: &mut Reader<'a>) -> Result<Self, Malformed> {
        contents.get().map(Some)
    }

    fn write_contents(&self, writer: &mut Writer<'_>) {
        self.iter().for_each(|value| writer.put(value));
    }
}

/// The list runs to the end of its section.
impl<'a, T: Field<'a>> Section<'a> for List<'a, T> {
    fn is_present(&self) -> bool {
        !self.as_bytes().is_empty()
    }

    fn read_contents(contents: &mut Reader<'a>) -> Result<Self, Malformed> {
        contents.get()
    }

    fn write_contents(&self, writer: &mut Writer<'_>) {
        writer.put(self);
    }
}

/// Implements `Section` for types that are absent when they have their default value.
macro_rules! absent_when_default {
    ($($type:ty),*) => {$(
        impl $crate::wire::Section<'_> for $type {
            fn is_present(&self) -> bool {
                *self != Self::default()
            }

            #[inline]
            fn read_contents(contents: &mut $crate::wire::Reader<'_>) -> Result<Self, $crate::wire::Malformed> {
                contents.get()
            }

            fn write_contents(&self, writer: &mut $crate::wire::Writer<'_>) {
                writer.put(self);
            }
        }
    )*};
}
pub(super) use absent_when_default;

absent_when_default!(u16, u32, u64, Duration, Tag);

/// A struct with a fixed part and, perhaps, sections. [`layout!`] implements it.
pub(crate) trait Layout<'a>: Sized {
    /// Reads the fixed part, and leaves every section absent.
    fn read_fixed(reader: &mut Reader<'a>) -> Result<Self, Malformed>;
    fn write_fixed(&self, writer: &mut Writer<'_>);

    /// Takes in one section, and says whether this release knows its number.
    fn read_section(&mut self, _number: u64, _contents: Reader<'a>) -> Result<bool, Malformed> {
        Ok(false)
    }

    /// Writes those that are present.
    #[inline(always)]
    fn write_sections(&self, _writer: &mut Writer<'_>) {}

    /// Takes in a block of sections, and returns how many of them were unknown.
    fn read_sections(&mut self, block: &'a [u8]) -> Result<u64, Malformed> {
        let (mut block, mut unknown) = (Reader(block), 0);
        while !block.0.is_empty() {
            let (number, contents) = (block.get()?, block.get()?);
            unknown += u64::from(!self.read_section(number, Reader(contents))?);
        }
        Ok(unknown)
    }

    /// The length of its block of sections.
    #[inline(always)]
    fn sections_len(&self) -> usize {
        Writer::measure(|writer| self.write_sections(writer))
    }

    /// The length of a datagram that has this as its body.
    fn encoded_len(&self) -> usize {
        let sections = self.sections_len();
        let prefix = if sections == 0 { 0 } else { Writer::measure(|writer| writer.put(&(sections as u64))) };
        HEADER_BYTES + prefix + sections + Writer::measure(|writer| self.write_fixed(writer))
    }
}

impl Writer<'_> {
    /// Appends a section, unless it has nothing to say.
    pub(crate) fn put_section<'a>(&mut self, number: u64, value: &impl Section<'a>) {
        if value.is_present() {
            self.put(&number);
            self.put(&(Self::measure(|writer| value.write_contents(writer)) as u64));
            value.write_contents(self);
        }
    }
}

/// Declares a struct whose fixed part is its fields, in order. A list of numbered `sections` may follow.
/// A field that is declared `as` another type is encoded as that one.
///
/// `includes` names another such struct. Its fixed part comes first, and its sections share the block, so they must have
/// other numbers.
///
/// When a struct with sections is a field of another, the length of its block and the block come before its fixed part.
macro_rules! layout {
    ($(#[$doc:meta])* pub struct $name:ident $(<$life:lifetime>)? {
        $($(#[$field_doc:meta])* pub $field:ident: $type:ty $(as $encoding:ty)?,)*
    } $(sections {
        $($(#[$section_doc:meta])* $number:literal => pub $section:ident: $section_type:ty,)*
    } $(includes {
        $(#[$included_doc:meta])* pub $included:ident: $included_type:ty,
    })?)?) => {
        $(#[$doc])*
        #[derive(Debug, Clone, PartialEq, Eq)]
        pub struct $name $(<$life>)? {
            $($(#[$field_doc])* pub $field: $type,)*
            $(
                $($(#[$section_doc])* pub $section: $section_type,)*
                $($(#[$included_doc])* pub $included: $included_type,)?
            )?
        }

        const _: () = {
            use $crate::wire::{Field, Layout, Malformed, Reader, Writer};

            impl<'a> Layout<'a> for $name $(<$life>)? {
                #[inline]
                fn read_fixed(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
                    Ok(Self {
                        $($($included: Layout::read_fixed(reader)?,)?)?
                        $($field: $(<$type as From<$encoding>>::from)?(reader.get()?),)*
                        $($($section: Default::default(),)*)?
                    })
                }

                #[inline]
                fn write_fixed(&self, writer: &mut Writer<'_>) {
                    $($(self.$included.write_fixed(writer);)?)?
                    $(writer.put(&$(<$encoding>::from)?(self.$field));)*
                }

                $(
                    #[deny(unreachable_patterns, reason = "two sections have one number")]
                    #[inline]
                    fn read_section(&mut self, number: u64, contents: Reader<'a>) -> Result<bool, Malformed> {
                        match number {
                            $($number => {
                                self.$section = $crate::wire::Section::read_contents(&mut { contents })?;
                                Ok(true)
                            })*
                            _ => Ok(false $(|| self.$included.read_section(number, contents)?)?),
                        }
                    }

                    fn write_sections(&self, writer: &mut Writer<'_>) {
                        $(self.$included.write_sections(writer);)?
                        $(writer.put_section($number, &self.$section);)*
                    }
                )?
            }

            const HAS_SECTIONS: bool = !<[u64]>::is_empty(&[$($($number),*)?]);

            impl<'a> Field<'a> for $name $(<$life>)? {
                #[inline]
                fn read(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
                    if !HAS_SECTIONS {
                        return Self::read_fixed(reader);
                    }
                    let (block, mut value) = (reader.get()?, Self::read_fixed(reader)?);
                    value.read_sections(block)?;
                    Ok(value)
                }

                #[inline]
                fn write(&self, writer: &mut Writer<'_>) {
                    if HAS_SECTIONS {
                        writer.put(&(self.sections_len() as u64));
                        self.write_sections(writer);
                    }
                    self.write_fixed(writer);
                }
            }
        };
    };
}
pub(crate) use layout;
